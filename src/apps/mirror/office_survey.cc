#include "mirror/office_survey.h"

#include <algorithm>
#include <random>

#include "io/system.h"
#include "mirror/source_watch.h"
#include "transfer/interruptible_sleep.h"
#include "transfer/office_selection.h"
#include "transfer/result_macros.h"

namespace vantage::transfer {
namespace {

constexpr Duration kTickInterval = 1s;
constexpr Duration kMinInterval = 4s;
constexpr int kIntervalFactor = 3;
// An office that is still hashing answers the next survey.
constexpr int kMaxWaitTickCount = 3;

}  // namespace

void OfficeSurvey::Run(const std::stop_token& stop) {
  std::random_device random;
  std::pair<std::string, bool> followed;
  Duration interval{};
  Instant survey_time = kDistantPast;
  while (SleepUnlessStopped(stop, kTickInterval)) {
    std::unique_lock lock(mutex_);
    if (std::exchange(followed, followed_) != followed_) {
      interval = kMinInterval;
      survey_time = kDistantPast;
    }
    lock.unlock();
    if (!followed.first.empty() && ReadMonotonicClock() >= survey_time) {
      QueryOffices(followed.first, stop);
      survey_time =
          ReadMonotonicClock() + Scale(interval, std::uniform_real_distribution(0.5)(random));
      interval = std::min(kIntervalFactor * interval, kMaxSurveyInterval);
    }
  }
}

void OfficeSurvey::QueryOffices(const std::string& followed_node, const std::stop_token& stop) {
  Result<client::Client> client = client::Client::Open(socket_path_);
  if (!client) {
    return;
  }
  const auto record_offer = [&](SourceWatch& watch) -> Result<> {
    const SourceState& state = watch.GetState();
    for (int count = 0; count < kMaxWaitTickCount && !state.publication && state.problem.empty();
         ++count) {
      RETURN_IF_ERROR(watch.Poll(kTickInterval));
    }
    if (state.publication) {
      const std::lock_guard lock(mutex_);
      offers_[watch.GetNode()] = *state.publication;
      forgotten_nodes_.erase(watch.GetNode());
    }
    return {};
  };
  for (const std::string& node :
       ListShareOffices(*client, mirror_.from.share).value_or(std::vector<std::string>())) {
    if (node != followed_node && !stop.stop_requested()) {
      // The mirror reports an office's failure when it needs that office.
      static_cast<void>(SourceWatch::Run(*client, node, mirror_, stop, record_offer));
    }
  }
}

void OfficeSurvey::SetFollowedNode(const std::string& node, bool is_stale) {
  const std::lock_guard lock(mutex_);
  followed_ = {node, is_stale};
}

void OfficeSurvey::ForgetOffer(const std::string& node) {
  const std::lock_guard lock(mutex_);
  forgotten_nodes_.insert(node);
}

std::map<std::string, Publication> OfficeSurvey::GetOffers() const {
  const std::lock_guard lock(mutex_);
  std::map<std::string, Publication> offers = offers_;
  std::erase_if(offers, [this](const auto& item) { return forgotten_nodes_.contains(item.first); });
  return offers;
}

std::map<std::string, Publication> OfficeSurvey::GetPastOffers() const {
  const std::lock_guard lock(mutex_);
  return offers_;
}

}  // namespace vantage::transfer
