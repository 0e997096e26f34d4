#include "monitoring/monitoring_server.h"

#include <spdlog/spdlog.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/beast/core/basic_stream.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/json/serialize.hpp>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "io/socket.h"
#include "io/socket_address.h"
#include "io/system.h"
#include "membership/name.h"
#include "monitoring/prometheus_metrics.h"

namespace vantage {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Request = http::request<http::empty_body>;
using Response = http::response<http::string_body>;

constexpr int64_t kMaxSessionCount = 64;
constexpr Duration kSessionTimeout = 10s;
// Clients share one report for this long, so that they cannot take the event loop's time.
constexpr Duration kReportLifetime = 500ms;
constexpr std::string_view kStatusPage =
#include "status_page.inc"
    ;

Response BuildResponse(http::status status, const char* content_type, std::string body) {
  Response response(status, /*version=*/11, std::move(body));
  response.set(http::field::content_type, content_type);
  response.set(http::field::cache_control, "no-store");
  response.set("X-Content-Type-Options", "nosniff");
  response.keep_alive(false);
  response.prepare_payload();
  return response;
}

Response BuildTextResponse(http::status status, std::string body) {
  return BuildResponse(status, "text/plain; charset=utf-8", std::move(body));
}

// Another name means that a web page has rebound it to this machine in order to read the report.
bool IsLocalHostName(std::string_view authority) {
  const std::string host(authority.substr(0, authority.find(':')));
  return host.empty() || host.starts_with('[') || host == "localhost" ||
         host.ends_with(kDomainSuffix) || ParseIpAddress(host, 0);
}

}  // namespace

class MonitoringServer::Responder {
 public:
  Responder(EventLoop& loop, StatusProvider provider, bool is_loopback)
      : loop_(loop),
        exchange_(std::make_shared<Exchange>(std::move(provider))),
        is_loopback_(is_loopback) {}

  // Called on the event loop. Ends any wait for a report, and no report is requested afterwards.
  void Stop() {
    const std::scoped_lock lock(exchange_->mutex);
    exchange_->provider = {};
    exchange_->condition.notify_one();
  }

  Response Respond(const Request& request) {
    const std::string_view path = request.target().substr(0, request.target().find('?'));
    if (request.method() != http::verb::get && request.method() != http::verb::head) {
      Response response = BuildTextResponse(http::status::method_not_allowed, "read-only\n");
      response.set(http::field::allow, "GET, HEAD");
      return response;
    }
    if (path == "/") {
      return BuildResponse(http::status::ok, "text/html; charset=utf-8", std::string(kStatusPage));
    }
    if (path != "/metrics" && path != "/healthz" && path != "/status.json") {
      return BuildTextResponse(http::status::not_found, "not found\n");
    }
    if (!RefreshReport()) {
      return BuildTextResponse(http::status::service_unavailable, "stopping\n");
    }
    if (path == "/metrics") {
      return BuildResponse(http::status::ok, "text/plain; version=0.0.4; charset=utf-8",
                           FormatPrometheusMetrics(report_));
    }
    if (path == "/healthz") {
      const std::string_view health = report_.at("health").as_string();
      return BuildTextResponse(
          health == "ok" ? http::status::ok : http::status::service_unavailable,
          fmt::format("{}\n", health));
    }
    if (is_loopback_ && !IsLocalHostName(request[http::field::host])) {
      return BuildTextResponse(http::status::forbidden, "use localhost or an IP address\n");
    }
    return BuildResponse(http::status::ok, "application/json", boost::json::serialize(report_));
  }

 private:
  // Passes a report from the event loop to the server's thread.
  struct Exchange {
    StatusProvider provider;
    std::mutex mutex;
    std::condition_variable condition;
    std::optional<boost::json::object> report;
  };

  // Blocks until `report_` is recent. Returns false if the server is stopping.
  bool RefreshReport() {
    if (ReadMonotonicClock() < report_time_ + kReportLifetime) {
      return true;
    }
    loop_.Post([exchange = exchange_] {
      if (exchange->provider) {
        exchange->provider([exchange](boost::json::object report) {
          const std::scoped_lock lock(exchange->mutex);
          exchange->report = std::move(report);
          exchange->condition.notify_one();
        });
      }
    });
    std::unique_lock lock(exchange_->mutex);
    exchange_->condition.wait(lock, [this] { return exchange_->report || !exchange_->provider; });
    if (!exchange_->report) {
      return false;
    }
    report_ = *std::exchange(exchange_->report, {});
    report_time_ = ReadMonotonicClock();
    return true;
  }

  EventLoop& loop_;
  std::shared_ptr<Exchange> exchange_;
  bool is_loopback_;
  boost::json::value report_;
  Instant report_time_ = kDistantPast;
};

// Serves one request. Its pending Asio operation owns it.
class MonitoringServer::Session : public std::enable_shared_from_this<Session> {
 public:
  Session(asio::io_context& context, Descriptor socket, Responder& responder,
          std::shared_ptr<void> session_counter)
      : stream_(context), responder_(responder), session_counter_(std::move(session_counter)) {
    EnableOrderlyClose(socket.Get());
    const bool is_ipv4 = GetLocalAddress(socket.Get()).IsIpv4();
    stream_.socket().assign(is_ipv4 ? asio::ip::tcp::v4() : asio::ip::tcp::v6(), socket.Release());
  }

  void ReadRequest() {
    stream_.expires_after(kSessionTimeout);
    http::async_read(stream_, buffer_, request_,
                     [self = shared_from_this()](boost::system::error_code error, size_t) {
                       self->WriteResponse(error);
                     });
  }

 private:
  void WriteResponse(boost::system::error_code read_error) {
    response_ = read_error ? BuildTextResponse(http::status::bad_request, "malformed request\n")
                           : responder_.Respond(request_);
    if (request_.method() == http::verb::head) {
      response_.body().clear();
    }
    http::async_write(stream_, response_,
                      [self = shared_from_this()](boost::system::error_code, size_t) {});
  }

  boost::beast::basic_stream<asio::ip::tcp, asio::io_context::executor_type> stream_;
  Responder& responder_;
  std::shared_ptr<void> session_counter_;
  boost::beast::flat_buffer buffer_;
  Request request_;
  Response response_;
};

// The server's thread.
class MonitoringServer::Worker {
 public:
  Worker(EventLoop& loop, StatusProvider provider, bool is_loopback)
      : responder_(loop, std::move(provider), is_loopback) {}
  ~Worker() {
    responder_.Stop();
    context_.stop();
  }

  void AddConnection(Descriptor socket) {
    if (session_counter_.use_count() > kMaxSessionCount) {
      return;
    }
    try {
      asio::post(context_, [session = std::make_shared<Session>(context_, std::move(socket),
                                                                responder_, session_counter_)] {
        session->ReadRequest();
      });
    } catch (const boost::system::system_error& error) {
      // Asio opens descriptors of its own for the first socket, and tries again for the next.
      spdlog::warn("cannot serve a monitoring request: {}", error.code().message());
    }
  }

 private:
  Responder responder_;
  std::shared_ptr<void> session_counter_ = std::make_shared<bool>();
  asio::io_context context_;
  std::jthread thread_{[this] {
    const auto work_guard = asio::make_work_guard(context_);
    context_.run();
  }};
};

MonitoringServer::MonitoringServer(EventLoop& loop, Descriptor listener, StatusProvider provider)
    : worker_(std::make_unique<Worker>(loop, std::move(provider),
                                       IsLoopback(GetLocalAddress(listener.Get())))),
      acceptor_(loop, std::move(listener),
                [this](Descriptor socket) { worker_->AddConnection(std::move(socket)); }) {}

MonitoringServer::~MonitoringServer() = default;

}  // namespace vantage
