#pragma once

#include <memory>
#include <string_view>

namespace vantage {

// Follows one request and its response at the serving node, so that the server's connection closes
// as soon as both have passed, and not a round trip later. Performs no I/O.
//
// An upgrade, an invalid message and a response that ends with its connection never complete. Such
// a connection ends like any other.
class HttpExchangeTracker {
 public:
  HttpExchangeTracker();
  ~HttpExchangeTracker();

  // Each takes the next bytes of its direction.
  void ObserveRequest(std::string_view bytes);
  void ObserveResponse(std::string_view bytes);

  bool IsComplete() const;
  // True if all of the request has passed and it has a body, which the server may not have read.
  bool HasPassedBody() const;

 private:
  struct State;

  // Null once the exchange cannot complete.
  std::unique_ptr<State> state_;
};

}  // namespace vantage
