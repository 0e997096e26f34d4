#include "network/random_scenario.h"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "network/fast_random.h"
#include "network/scenario.h"

namespace vantage::testbed {
namespace {

constexpr Range kHomeMbit{.low = 5, .high = 200};
constexpr Range kOfficeMbit{.low = 50, .high = 200};
constexpr Range kLossPercent{.low = 0.5, .high = 3};
constexpr Range kBufferMs{.low = 10, .high = 2000};
constexpr Range kInteractiveShare{.low = 0.03, .high = 0.1};
constexpr double kLookupBytes = 10'000;
constexpr double kMaxLookupRate = 50;

class ScenarioGenerator {
 public:
  explicit ScenarioGenerator(uint32_t seed) : random_(seed, 7ULL << 56) {
    Append("name = \"random-{0}\"\nseed = {0}\nsettle_s = 10\nduration_s = 40\nwarmup_s = 8\n",
           seed);
    const size_t home_count = 1 + random_.DrawIndex(random_.DrawBernoulli(0.5) ? 2 : 6);
    const size_t office_count = 1 + random_.DrawIndex(3);
    const size_t relay_count = random_.DrawBernoulli(0.3) ? 1 + random_.DrawIndex(2) : 0;
    double narrowest_mbit = kOfficeMbit.high;
    for (size_t index = 0; index < office_count + relay_count; ++index) {
      const double mbit = random_.DrawBernoulli(0.5) ? kOfficeMbit.high : Draw(kOfficeMbit);
      narrowest_mbit = std::min(narrowest_mbit, mbit);
      AddNode(index < office_count ? fmt::format("office-{}", index)
                                   : fmt::format("relay-{}", index - office_count),
              "office", mbit, mbit);
    }
    for (size_t index = 0; index < home_count; ++index) {
      AddHome(fmt::format("home-{}", index), narrowest_mbit / static_cast<double>(home_count),
              index == 0);
    }
    AddPaths(relay_count > 0);
  }

  std::string TakeText() { return std::move(text_); }

 private:
  template <typename... Arguments>
  void Append(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    text_ += fmt::format(format, std::forward<Arguments>(arguments)...);
  }

  double Draw(Range range) { return range.InterpolateLogarithmic(random_.DrawFraction()); }

  void AddNode(const std::string& name, std::string_view role, double up_mbit, double down_mbit) {
    const bool is_policed = role == "home" && random_.DrawBernoulli(0.1);
    Append(
        "\n[[node]]\nname = \"{0}\"\nrole = \"{1}\"\nsite = \"{0}\"\nup_mbit = {2:.1f}\ndown_mbit "
        "= {3:.1f}\nbuffer_ms = {4:.0f}\n",
        name, role, up_mbit, down_mbit, is_policed ? 3 : Draw(kBufferMs));
    // Half of the policers are only a short buffer, without a token bucket.
    if (role == "home" && random_.DrawBernoulli(is_policed ? 0.5 : 0.1)) {
      Append("burst_kb = {:.0f}\n", Draw({.low = 10, .high = 200}));
    }
    sites_.push_back(name);
  }

  // `office_share_mbit` is this home's part of the narrowest office or relay.
  void AddHome(const std::string& name, double office_share_mbit, bool must_pull) {
    const double down_mbit = Draw(kHomeMbit);
    const double up_mbit = Draw({.low = kHomeMbit.low, .high = down_mbit});
    AddNode(name, "home", up_mbit, down_mbit);
    if (random_.DrawBernoulli(0.25)) {
      Append("jitter_ms = {:.1f}\n", Draw({.low = 0.5, .high = 6}));
    }
    const Bandwidth load =
        Bandwidth::FromMbps(std::min(down_mbit, office_share_mbit) * Draw(kInteractiveShare));
    const double rate_per_s = std::min(kMaxLookupRate, load.ToBytesPerSecond() / kLookupBytes);
    AddTraffic("interactive", name);
    Append("label = \"lookup\"\nrate_per_s = {:.2f}\nrequest_bytes = 200\n", rate_per_s);
    Append("response_bytes = {}\n", random_.DrawBernoulli(0.5) ? "10000" : "[1000, 20000]");
    Append("connection = \"{}\"\npool_size = 64\n",
           random_.DrawBernoulli(0.7) ? "new" : "persistent");
    if (random_.DrawBernoulli(0.3)) {
      AddTraffic("interactive", name);
      Append(
          "label = \"input\"\nrate_per_s = 30\nrequest_bytes = 100\nresponse_bytes = "
          "100\nconnection = \"persistent\"\npool_size = 32\n");
    }
    if (must_pull || random_.DrawBernoulli(0.8)) {
      AddTraffic("bulk", name);
      Append("streams = {}\n", 1 + random_.DrawIndex(4));
    }
    if (random_.DrawBernoulli(0.3)) {
      AddTraffic("bulk", name);
      Append("streams = {}\nstart_s = [9, 22]\nstop_s = [25, 38]\n", 1 + random_.DrawIndex(3));
    }
    if (random_.DrawBernoulli(0.25)) {
      AddTraffic("bulk", name);
      Append("direction = \"push\"\nstart_s = [0, 15]\n");
    }
  }

  void AddTraffic(std::string_view table, const std::string& client) {
    Append("\n[[{}]]\nfrom = \"{}\"\nto = \"office-*\"\nzipf = {:.1f}\n", table, client,
           0.5 + random_.DrawFraction());
  }

  // With relays, their paths are short and the direct ones long, so that detours pay.
  void AddPaths(bool has_relays) {
    for (size_t first = 0; first < sites_.size(); ++first) {
      for (size_t second = first + 1; second < sites_.size(); ++second) {
        const bool touches_relay =
            sites_[first].starts_with("relay") || sites_[second].starts_with("relay");
        const Range rtt_ms{.low = has_relays && !touches_relay ? 80.0 : 20.0,
                           .high = touches_relay ? 80.0 : 250.0};
        Append("\n[[path]]\nbetween = [\"{}\", \"{}\"]\nrtt_ms = {:.0f}\n", sites_[first],
               sites_[second], Draw(rtt_ms));
        Append("loss_percent = {:.2f}\n", Draw(kLossPercent));
        if (random_.DrawBernoulli(0.1)) {
          Append("burst_length = {:.1f}\n", Draw({.low = 1.5, .high = 3}));
        }
      }
    }
  }

  FastRandom random_;
  std::vector<std::string> sites_;
  std::string text_;
};

}  // namespace

std::string GenerateRandomScenario(uint32_t seed) { return ScenarioGenerator(seed).TakeText(); }

}  // namespace vantage::testbed
