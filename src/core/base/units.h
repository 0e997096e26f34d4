#pragma once

#include <chrono>
#include <cmath>
#include <compare>
#include <cstdint>

namespace vantage {

using std::chrono_literals::operator""h;
using std::chrono_literals::operator""min;
using std::chrono_literals::operator""s;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ns;

using Duration = std::chrono::nanoseconds;

// Tag of a monotonic clock that keeps counting during suspend. Its epoch is arbitrary and differs
// between nodes. It has no now(): time always comes from the caller.
struct MonotonicClock;
using Instant = std::chrono::time_point<MonotonicClock, Duration>;

// Calendar time. It may step in either direction, so only certificate validity depends on it.
using WallTime = std::chrono::sys_seconds;

// Sentinels that precede and follow every real instant. Adding or subtracting a real instant or
// duration does not overflow.
inline constexpr Instant kDistantPast{Duration::min() / 4};
inline constexpr Instant kDistantFuture{Duration::max() / 4};

constexpr double ToSeconds(Duration duration) {
  return static_cast<double>(duration.count()) * 1e-9;
}
constexpr double ToMilliseconds(Duration duration) { return ToSeconds(duration) * 1e3; }
constexpr Duration FromSeconds(double seconds) {
  return Duration(static_cast<int64_t>(seconds * 1e9));
}
constexpr Duration FromMilliseconds(double milliseconds) { return FromSeconds(milliseconds / 1e3); }
constexpr Duration Scale(Duration duration, double factor) {
  return Duration(static_cast<int64_t>(static_cast<double>(duration.count()) * factor));
}
// Returns the first multiple of `period` that is not before `time`.
constexpr Instant RoundUpToPeriod(Instant time, Duration period) {
  return time + (period - (time.time_since_epoch() % period)) % period;
}

// A data rate.
class Bandwidth {
 public:
  constexpr Bandwidth() = default;

  static constexpr Bandwidth FromBytesPerSecond(double rate) { return Bandwidth(rate); }
  static constexpr Bandwidth FromMbps(double rate) { return Bandwidth(rate * 125'000); }
  // `interval` must be positive.
  static constexpr Bandwidth FromBytes(double byte_count, Duration interval) {
    return Bandwidth(byte_count / ToSeconds(interval));
  }
  // Exceeds every real rate, and is finite so that arithmetic on it stays defined.
  static constexpr Bandwidth Unlimited() { return FromMbps(1e7); }

  constexpr double ToBytesPerSecond() const { return bytes_per_second_; }
  constexpr double ToMbps() const { return bytes_per_second_ / 125'000; }
  constexpr double GetBytesIn(Duration interval) const {
    return bytes_per_second_ * ToSeconds(interval);
  }
  // The rate must be positive.
  constexpr Duration GetTransferTime(double byte_count) const {
    return FromSeconds(byte_count / bytes_per_second_);
  }

  // Whether the rate differs from `reference` by less than `tolerance`, a fraction of `reference`.
  bool IsNear(Bandwidth reference, double tolerance) const {
    return std::abs((*this / reference) - 1) < tolerance;
  }

  constexpr auto operator<=>(const Bandwidth&) const = default;
  constexpr Bandwidth operator+(Bandwidth other) const {
    return Bandwidth(bytes_per_second_ + other.bytes_per_second_);
  }
  constexpr Bandwidth operator-(Bandwidth other) const {
    return Bandwidth(bytes_per_second_ - other.bytes_per_second_);
  }
  constexpr Bandwidth operator*(double factor) const {
    return Bandwidth(bytes_per_second_ * factor);
  }
  constexpr Bandwidth operator/(double divisor) const {
    return Bandwidth(bytes_per_second_ / divisor);
  }
  constexpr double operator/(Bandwidth other) const {
    return bytes_per_second_ / other.bytes_per_second_;
  }
  constexpr Bandwidth& operator+=(Bandwidth other) { return *this = *this + other; }
  constexpr Bandwidth& operator-=(Bandwidth other) { return *this = *this - other; }
  constexpr Bandwidth& operator*=(double factor) { return *this = *this * factor; }

 private:
  explicit constexpr Bandwidth(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  double bytes_per_second_ = 0;
};

}  // namespace vantage
