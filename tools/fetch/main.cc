// The C++ client of the interface benchmark (tools/bench/interfaces.py). For each line of stdin, it
// sends the line as a request on a new stream and prints the size of the reply.

#include <iostream>
#include <string>

#include "client/client.h"

namespace vantage {
namespace {

Result<uint64_t> DiscardReply(client::Stream stream) {
  Bytes buffer(size_t{128} << 10);
  Result<size_t> size;
  do {
    size = stream.Read(buffer);
  } while (size && *size != 0);
  return size.map([&](size_t) {
    stream.Close();
    return stream.GetReadOffset();
  });
}

Result<> RunRequests(client::Client& client, std::string_view address) {
  Result<> status;
  for (std::string line; status && std::getline(std::cin, line);) {
    status = client.Connect(address, AsBytes(line + "\n"))
                 .and_then(DiscardReply)
                 .map([](uint64_t reply_size) { std::cout << reply_size << std::endl; });
  }
  return status;
}

}  // namespace
}  // namespace vantage

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    std::cerr << "usage: vantage-fetch SOCKET_PATH SERVICE.NODE\n";
    return 2;
  }
  const vantage::Result<> status =
      vantage::client::Client::Open(arguments[1]).and_then([&](vantage::client::Client client) {
        return vantage::RunRequests(client, arguments[2]);
      });
  if (!status) {
    std::cerr << status.error().ToString() << "\n";
  }
  return status ? 0 : 1;
}
