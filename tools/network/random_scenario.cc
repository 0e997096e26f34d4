#include "network/random_scenario.h"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "network/fast_random.h"
#include "network/scenario.h"
#include "network/wifi_medium.h"

namespace vantage::testbed {
namespace {

constexpr Range kHomeMbit{.low = 5, .high = 200};
constexpr Range kOfficeMbit{.low = 50, .high = 200};
constexpr Range kLossPercent{.low = 0.5, .high = 3};
constexpr Range kBufferMs{.low = 10, .high = 2000};
constexpr Range kInteractiveShare{.low = 0.03, .high = 0.1};
constexpr Range kChangeFactor{.low = 0.5, .high = 2};
constexpr double kLookupBytes = 10'000;
constexpr double kMaxLookupRate = 50;

class ScenarioGenerator {
 public:
  ScenarioGenerator(uint32_t seed, GeneratorKind kind)
      : is_wide_(kind == GeneratorKind::kWide),
        random_(seed, (7ULL << 56) + static_cast<uint64_t>(kind)),
        has_batch_loss_(DrawWideFeature(0.3)) {
    Append("name = \"random-{0}\"\nseed = {0}\nsettle_s = 10\nduration_s = 40\nwarmup_s = 8\n",
           seed);
    if (DrawWideFeature(0.2)) {
      AddSharedCore();
    } else {
      AddFullMesh();
    }
  }

  std::string TakeText() { return std::move(text_); }

 private:
  void AddFullMesh() {
    const size_t home_count = 1 + random_.DrawIndex(random_.DrawBernoulli(0.5) ? 2 : 6);
    const size_t office_count = 1 + random_.DrawIndex(3);
    const size_t relay_count = random_.DrawBernoulli(0.3) ? 1 + random_.DrawIndex(2) : 0;
    double narrowest_mbit = kOfficeMbit.high;
    for (size_t index = 0; index < office_count + relay_count; ++index) {
      const std::string name = index < office_count ? fmt::format("office-{}", index)
                                                    : fmt::format("relay-{}", index - office_count);
      narrowest_mbit = std::min(narrowest_mbit, AddOffice(name, name));
    }
    for (size_t index = 0; index < home_count; ++index) {
      const std::string name = fmt::format("home-{}", index);
      AddHome(name, name, narrowest_mbit / static_cast<double>(home_count), index == 0);
    }
    AddPaths(relay_count > 0);
  }

  // All offices reach all homes through one rate-limited path.
  void AddSharedCore() {
    const size_t home_count = 3 + random_.DrawIndex(8);
    const size_t office_count = 2 + random_.DrawIndex(3);
    const double core_mbit = Draw({.low = 20, .high = 150});
    double narrowest_mbit = core_mbit;
    for (size_t index = 0; index < office_count; ++index) {
      narrowest_mbit = std::min(narrowest_mbit, AddOffice(fmt::format("office-{}", index), "east"));
    }
    for (size_t index = 0; index < home_count; ++index) {
      AddHome(fmt::format("home-{}", index), "west",
              narrowest_mbit / static_cast<double>(home_count), index == 0);
    }
    const double rtt_ms = AddPath("east", "west", {.low = 40, .high = 250});
    Append("rate_mbit = {:.1f}\nbuffer_ms = {:.0f}\n", core_mbit, Draw({.low = 20, .high = 1000}));
    DrawDelayChange("east", "west", rtt_ms);
    if (DrawWideFeature(0.25)) {
      AddEvent("set_path");
      Append("between = [\"east\", \"west\"]\nrate_mbit = {:.1f}\n",
             core_mbit * Draw(kChangeFactor));
    }
  }

  template <typename... Arguments>
  void Append(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    text_ += fmt::format(format, std::forward<Arguments>(arguments)...);
  }

  double Draw(Range range) { return range.InterpolateLogarithmic(random_.DrawFraction()); }

  // Consumes no random number in the basic generator, whose seeds keep their meaning.
  bool DrawWideFeature(double probability) {
    return is_wide_ && random_.DrawBernoulli(probability);
  }

  // Returns the rate in Mbit/s.
  double AddOffice(const std::string& name, const std::string& site) {
    const double mbit = random_.DrawBernoulli(0.5) ? kOfficeMbit.high : Draw(kOfficeMbit);
    AddNode(name, site, "office", mbit, mbit);
    return mbit;
  }

  void AddEvent(std::string_view action) {
    Append("\n[[event]]\nat_s = {:.1f}\naction = \"{}\"\n", Draw({.low = 12, .high = 28}), action);
  }

  void DrawDelayChange(const std::string& first, const std::string& second, double rtt_ms) {
    if (DrawWideFeature(0.1)) {
      AddEvent("set_path");
      Append("between = [\"{}\", \"{}\"]\nrtt_ms = {:.0f}\n", first, second,
             std::clamp(rtt_ms * Draw(kChangeFactor), 20.0, 250.0));
    }
  }

  void DrawRateChange(const std::string& name, double up_mbit, double down_mbit) {
    if (DrawWideFeature(0.1)) {
      AddEvent("set_rate");
      const double factor = Draw(kChangeFactor);
      Append("node = \"{}\"\nup_mbit = {:.1f}\ndown_mbit = {:.1f}\n", name,
             std::clamp(up_mbit * factor, kHomeMbit.low, kHomeMbit.high),
             std::clamp(down_mbit * factor, kHomeMbit.low, kHomeMbit.high));
    }
  }

  // Continues a home's [[node]] table. Returns the rate in Mbit/s that its requests can count on.
  double AddLinkModels(double down_mbit) {
    if (DrawWideFeature(0.25)) {
      Append("jitter_ms = {:.1f}\njitter_reorders = true\n", Draw({.low = 1, .high = 10}));
    } else if (random_.DrawBernoulli(0.25)) {
      Append("jitter_ms = {:.1f}\n", Draw({.low = 0.5, .high = 6}));
    }
    if (DrawWideFeature(0.15)) {
      const double period_s = Draw({.low = 0.2, .high = 3});
      Append("variation = {{ period_s = {:.2f}, rate_percent = {:.0f} }}\n", period_s,
             Draw({.low = 15, .high = 60}));
    }
    if (DrawWideFeature(0.15)) {
      const WifiSpec wifi{.phy_rate = Bandwidth::FromMbps(Draw({.low = 30, .high = 400})),
                          .mean_access_wait = FromMilliseconds(Draw({.low = 0.3, .high = 3}))};
      Append("wifi = {{ phy_mbit = {:.0f}, access_wait_ms = {:.1f} }}\n", wifi.phy_rate.ToMbps(),
             ToMilliseconds(wifi.mean_access_wait));
      return std::min(down_mbit, GetSaturationRate(wifi).ToMbps());
    }
    return down_mbit;
  }

  void AddNode(const std::string& name, const std::string& site, std::string_view role,
               double up_mbit, double down_mbit) {
    const bool is_policed = role == "home" && random_.DrawBernoulli(0.1);
    Append(
        "\n[[node]]\nname = \"{0}\"\nrole = \"{1}\"\nsite = \"{5}\"\nup_mbit = {2:.1f}\ndown_mbit "
        "= {3:.1f}\nbuffer_ms = {4:.0f}\n",
        name, role, up_mbit, down_mbit, is_policed ? 3 : Draw(kBufferMs), site);
    // Half of the policers are only a short buffer, without a token bucket.
    if (role == "home" && random_.DrawBernoulli(is_policed ? 0.5 : 0.1)) {
      Append("burst_kb = {:.0f}\n", Draw({.low = 10, .high = 200}));
    } else if (DrawWideFeature(0.25)) {
      Append("burst_kb = {:.0f}\n", Draw({.low = 16, .high = role == "home" ? 6000.0 : 1000.0}));
    }
    sites_.push_back(site);
  }

  // `office_share_mbit` is this home's part of the narrowest office or relay.
  void AddHome(const std::string& name, const std::string& site, double office_share_mbit,
               bool must_pull) {
    const double down_mbit = Draw(kHomeMbit);
    const double up_mbit = Draw({.low = kHomeMbit.low, .high = down_mbit});
    AddNode(name, site, "home", up_mbit, down_mbit);
    const double usable_mbit = AddLinkModels(down_mbit);
    DrawRateChange(name, up_mbit, down_mbit);
    const Bandwidth load =
        Bandwidth::FromMbps(std::min(usable_mbit, office_share_mbit) * Draw(kInteractiveShare));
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
        DrawDelayChange(sites_[first], sites_[second],
                        AddPath(sites_[first], sites_[second], rtt_ms));
      }
    }
  }

  // Returns the RTT in milliseconds.
  double AddPath(const std::string& first, const std::string& second, Range rtt_range) {
    const double rtt_ms = Draw(rtt_range);
    Append("\n[[path]]\nbetween = [\"{}\", \"{}\"]\nrtt_ms = {:.0f}\n", first, second, rtt_ms);
    Append("loss_percent = {:.2f}\n", Draw(kLossPercent));
    if (has_batch_loss_) {
      Append("batch_loss = true\n");
    } else if (random_.DrawBernoulli(0.1)) {
      Append("burst_length = {:.1f}\n", Draw({.low = 1.5, .high = 3}));
    }
    if (DrawWideFeature(0.08)) {
      Append("reorder_percent = {:.1f}\n", Draw({.low = 1, .high = 25}));
    }
    return rtt_ms;
  }

  bool is_wide_;
  FastRandom random_;
  bool has_batch_loss_;
  std::vector<std::string> sites_;
  std::string text_;
};

}  // namespace

std::string GenerateRandomScenario(uint32_t seed, GeneratorKind kind) {
  return ScenarioGenerator(seed, kind).TakeText();
}

}  // namespace vantage::testbed
