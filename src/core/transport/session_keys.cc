#include "transport/session_keys.h"

#include <algorithm>

#include "wire/link_packet.h"

namespace vantage {

void SessionKeys::SetFinalSecret(const Secret& secret) {
  final_secret = secret;
  std::copy_n(DeriveSecret(secret, "session token").begin(), token.size(), token.begin());
}

Bytes BuildSessionPrologue(NodeId opener, NodeId responder) {
  Bytes prologue;
  ByteWriter writer(prologue);
  writer.WriteText("vantage session");
  writer.WriteU8(kProtocolVersion);
  writer.WriteU64(static_cast<uint64_t>(opener));
  writer.WriteU64(static_cast<uint64_t>(responder));
  return prologue;
}

PacketProtector DeriveProtector(const Secret& session_secret, const CircuitIdentity& circuit,
                                bool is_opener_sending) {
  Bytes context;
  ByteWriter writer(context);
  writer.WriteU32(circuit.id);
  writer.WriteU32(circuit.number);
  for (const NodeId relay : circuit.route) {
    writer.WriteU64(static_cast<uint64_t>(relay));
  }
  return PacketProtector(DeriveSecret(
      session_secret, is_opener_sending ? "circuit opener" : "circuit responder", context));
}

Bytes BuildRejectionTranscript(ByteView encoded_rejection, const CircuitSetup& setup) {
  Bytes transcript;
  ByteWriter writer(transcript);
  writer.WriteBlob(encoded_rejection);
  writer.WriteBlob(setup.initiation);
  if (setup.IsEarly()) {
    writer.WriteU64(setup.key_hint);
  } else {
    writer.WriteBytes(setup.token);
  }
  return transcript;
}

}  // namespace vantage
