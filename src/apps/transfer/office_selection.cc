#include "transfer/office_selection.h"

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value_to.hpp>
#include <thread>

#include "base/text.h"
#include "membership/name.h"
#include "transfer/messages.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

namespace json = boost::json;

// The record of an office that has just begun to offer a share may be on its way.
constexpr Duration kRecordTimeout = 3s;
constexpr Duration kRecordPollInterval = 100ms;
constexpr Duration kMinQueryInterval = 500ms;
constexpr Duration kCallTimeout = 30s;
// Offices that each fail with their own version would otherwise take turns for ever.
constexpr int kMaxReleaseCount = 3;

Result<json::object> QueryShareOffices(client::Client& client, std::string_view share) {
  const json::object request{{"service", GetShareServiceName(share)}};
  return client.Call("offices", json::serialize(request), kCallTimeout)
      .map([](const std::string& response) { return json::parse(response).as_object(); });
}

std::vector<std::string> GetOfficeNames(const json::object& response) {
  return json::value_to<std::vector<std::string>>(response.at("offices"));
}

}  // namespace

bool IsSourceError(const Error& error) {
  // A peer's error has no `file_error`, and a changed source has kNotFound.
  return error.code != ErrorCode::kConflict && error.code != ErrorCode::kInvalidArgument &&
         (error.file_error == FileError::kOther || error.file_error == FileError::kNotFound);
}

std::string GetShareServiceName(std::string_view share) {
  std::string name = fmt::format("{}-{}", kServiceName, share).substr(0, vantage::kMaxNameSize);
  return name.erase(name.find_last_not_of('-') + 1);
}

Result<std::vector<std::string>> ListShareOffices(client::Client& client, std::string_view share) {
  return QueryShareOffices(client, share).map(GetOfficeNames);
}

bool HasOfficeWithdrawnShare(client::Client& client, const std::string& office,
                             std::string_view share) {
  const Result<json::object> response = QueryShareOffices(client, share);
  const json::value* known = response ? response->if_contains("known_offices") : nullptr;
  return known != nullptr && std::ranges::count(GetOfficeNames(*response), office) == 0 &&
         std::ranges::count(json::value_to<std::vector<std::string>>(*known), office) != 0;
}

Result<std::vector<std::string>> ListSourceNodes(client::Client& client, const RemotePath& remote) {
  if (!remote.IsAnycast()) {
    return std::vector{remote.node};
  }
  json::object response;
  for (Duration elapsed{}; elapsed < kRecordTimeout; elapsed += kRecordPollInterval) {
    ASSIGN_OR_RETURN(response, QueryShareOffices(client, remote.share));
    if (std::vector<std::string> offices = GetOfficeNames(response); !offices.empty()) {
      return offices;
    }
    std::this_thread::sleep_for(kRecordPollInterval);
  }
  const std::string message =
      fmt::format("no known office offers share {}", QuoteText(remote.share));
  if (const json::value* problem = response.if_contains("problem")) {
    return MakeError(ErrorCode::kUnreachable, "{}, but {}", message,
                     json::value_to<std::string>(*problem));
  }
  return MakeError(ErrorCode::kUnknownService, "{}", message);
}

Result<RemotePath> OfficeRotation::SelectSource(client::Client& client) {
  if (failed_sources_.empty()) {
    had_transient_failure_ = had_other_version_ = false;
  }
  Result<std::vector<std::string>> listed = ListSourceNodes(client, remote_);
  RETURN_IF_ERROR(listed || !accepting_office_.empty() ? Result<>()
                                                       : tl::unexpected(listed.error()));
  std::vector<std::string> offices = std::move(listed).value_or(std::vector<std::string>());
  std::vector<std::string> paths = {remote_.path};
  if (pinned_) {
    // Another office has the version under the resolved path if it mirrors the whole share, and
    // under the original one if it mirrors only that.
    paths.insert(paths.begin(), pinned_->source.path);
  }
  // A daemon that has just restarted may know no office yet.
  if (const std::string& office = pinned_ ? pinned_->source.node : accepting_office_;
      !office.empty() && std::ranges::count(offices, office) == 0) {
    offices.push_back(office);
  }
  has_other_office_ = offices.size() > 1;
  query_time_ = std::chrono::steady_clock::now();
  for (const std::string& office : offices) {
    for (const std::string& path : paths) {
      if (!failed_sources_.contains({office, path})) {
        return selected_ = {office, remote_.share, path};
      }
    }
  }
  failed_sources_.clear();
  return tl::unexpected(error_);
}

bool OfficeRotation::HasOtherOffice(const std::filesystem::path& socket_path) {
  if (has_other_office_ || std::chrono::steady_clock::now() < query_time_ + kMinQueryInterval) {
    return has_other_office_;
  }
  const auto offices = client::Client::Open(socket_path).and_then([this](client::Client client) {
    return ListShareOffices(client, remote_.share);
  });
  query_time_ = std::chrono::steady_clock::now();
  has_other_office_ = offices && std::ranges::any_of(*offices, [this](const std::string& office) {
                        return office != selected_.node;
                      });
  return has_other_office_;
}

bool OfficeRotation::AcceptVersion(const Version& version, const std::string& resolved_path) {
  if (pinned_ && pinned_->version != version) {
    had_other_version_ = true;
    return false;
  }
  pinned_ = {version, {selected_.node, remote_.share, resolved_path}};
  return true;
}

bool OfficeRotation::ReleaseVersion() {
  if (!had_other_version_ || release_count_ == kMaxReleaseCount) {
    return false;
  }
  ++release_count_;
  had_other_version_ = false;
  failed_sources_ = {{pinned_->source.node, remote_.path}};
  pinned_.reset();
  return true;
}

void OfficeRotation::RecordFailure(const Error& error, bool is_transient) {
  // Until one has accepted the request, an office that is down is no reason to wait.
  const bool permits_retry =
      is_transient && (!accepting_office_.empty() || error.code == ErrorCode::kOverloaded ||
                       error.code == ErrorCode::kPeerRestarted);
  if (failed_sources_.empty() || (permits_retry && !had_transient_failure_)) {
    error_ = error;
    error_.message = fmt::format("{}: {}", selected_.node, error.message);
  }
  had_transient_failure_ |= permits_retry;
  failed_sources_.emplace(selected_.node, selected_.path);
  if (pinned_ && !IsPermanentError(error)) {
    failed_sources_.emplace(selected_.node, remote_.path);
    failed_sources_.emplace(selected_.node, pinned_->source.path);
  }
}

}  // namespace vantage::transfer
