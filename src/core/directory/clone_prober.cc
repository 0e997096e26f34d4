#include "directory/clone_prober.h"

namespace vantage {
namespace {

// Exceeds OwnRecord::kMinSigningInterval, so that each answer can be a new conflict.
constexpr Duration kQueryInterval = 2s;
// An address that does not answer is forgotten after this many queries.
constexpr size_t kMaxQueryCount = 3;
constexpr size_t kMaxAddressCount = 8;

}  // namespace

void CloneProber::Start() {
  if (const MemberRecordPtr saved = context_.members.FindRecord(context_.self)) {
    AddAddresses(*saved);
  }
  context_.members.AddRecordCallback([this](const MemberRecordPtr&, const MemberRecordPtr& stored) {
    if (stored && stored->GetId() == context_.self && stored != own_record_.Get()) {
      AddAddresses(*stored);
    }
  });
}

void CloneProber::HandleReply(const SocketAddress& address, const MemberRecordPtr& record) {
  if (record->incarnation == own_record_.Get()->incarnation) {
    remaining_query_counts_.erase(address);
    if (remaining_query_counts_.empty()) {
      timer_.Cancel();
    }
  } else if (remaining_query_counts_.contains(address)) {
    // A replayed record is no conflict, because this node's is newer.
    std::ignore = context_.members.InsertRecord(record);
  }
}

void CloneProber::AddAddresses(const MemberRecord& record) {
  for (const SocketAddress& address : record.addresses) {
    AddAddress(address);
  }
}

void CloneProber::AddAddress(const SocketAddress& address) {
  if (context_.is_office && replica_.GetOffices().empty() &&
      (remaining_query_counts_.size() < kMaxAddressCount ||
       remaining_query_counts_.contains(address))) {
    remaining_query_counts_[address] = kMaxQueryCount;
    timer_.ArmNoLaterThan(context_.GetNow() + kQueryInterval);
  }
}

void CloneProber::SendQueries() {
  std::erase_if(remaining_query_counts_, [this](const auto& entry) {
    return entry.second == 0 || Contains(own_record_.Get()->addresses, entry.first);
  });
  for (auto& [address, count] : remaining_query_counts_) {
    --count;
    context_.neighbors.QueryRecord(address);
    timer_.ArmAfter(kQueryInterval);
  }
}

}  // namespace vantage
