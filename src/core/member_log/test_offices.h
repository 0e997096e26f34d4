#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/memory_state_store.h"
#include "member_log/member_log.h"
#include "membership/test_authority.h"

namespace vantage {

// Offices that run only a MemberLog, in virtual time. Messages and saves take random times, and a
// crash loses the saves in progress. Office 0 founds the log.
class TestOffices {
 public:
  static constexpr WallTime kStartTime = std::chrono::sys_days(std::chrono::year(2030) / 1 / 1);

  explicit TestOffices(size_t office_count, uint64_t seed = 1)
      : random_(seed), signer_(authority_.CreateIntermediate("office-0")) {
    for (size_t index = 0; index < office_count; ++index) {
      offices_.push_back(std::make_unique<Office>(
          *this, authority_.CreateIdentity(fmt::format("office-{}", index), Role::kOffice)));
      GetDisk(index)[std::string(kLogStateName)] = EncodeInitialLog({}, /*is_intact=*/true);
    }
  }
  ~TestOffices() {
    for (size_t index = 0; index < offices_.size(); ++index) {
      Crash(index);
    }
  }

  size_t GetSize() const { return offices_.size(); }
  Runtime& GetRuntime() { return runtime_; }
  TestAuthority& GetAuthority() { return authority_; }
  const Issuer& GetSigner() const { return signer_; }
  const Identity& GetIdentity(size_t index) const { return offices_[index]->identity; }
  const MemberStore& GetMembers() const { return members_; }
  DiskImage& GetDisk(size_t index) { return offices_[index]->GetDisk(); }
  void SetDiskFull(size_t index, bool is_full) { offices_[index]->SetDiskFull(is_full); }
  bool IsRunning(size_t index) const { return offices_[index]->log != nullptr; }
  MemberLog& GetLog(size_t index) { return *offices_[index]->log; }
  size_t GetCallCount() const { return call_count_; }
  size_t GetSentSize() const { return sent_size_; }
  // True if two offices have ever had different heads of one epoch and index.
  bool HasForked() const { return has_forked_; }

  // With `is_copy`, the store reports the log as restored from a backup. MemberLog::Load()
  // describes `is_new`.
  void Start(size_t index, bool is_copy = false, bool is_new = false) {
    Office& office = *offices_[index];
    Crash(index);
    office.is_copy = is_copy;
    if (!std::exchange(office.keeps_memory, false) || office.last_save != office.GetDisk()) {
      office.last_save.reset();
    }
    office.ClearLoadErrors();
    office.log = std::make_unique<MemberLog>(runtime_, office.identity, members_, office, office);
    office.log->AddChangeCallback([this, &office] {
      const LogHead& head = office.log->GetHead();
      has_forked_ |= heads_.try_emplace({head.epoch, head.index}, head).first->second != head;
    });
    office.log->Load(is_new);
    if (index == 0) {
      office.log->Found();
    }
    office.log->Activate();
    ExchangeDigests(office);
  }
  // Start() follows a reboot. This restarts only the process, whose machine remembers its last
  // save.
  void RestartProcess(size_t index) {
    offices_[index]->keeps_memory = true;
    Start(index);
  }
  void Crash(size_t index) {
    offices_[index]->log.reset();
    ++offices_[index]->process_id;
  }
  // Offices of different sides cannot reach each other. All start on side 0.
  void SetSide(size_t index, int side) { offices_[index]->side = side; }
  void SetLossRate(double rate) { loss_rate_ = rate; }
  void SetMeanDelays(Duration message_delay, Duration save_time) {
    message_delay_ = message_delay;
    save_time_ = save_time;
  }
  // All offices learn of it at once.
  void Revoke(size_t index, bool is_retirement = false) {
    const Revocation revocation{GetIdentity(index).certificate.name, kStartTime, is_retirement};
    members_.AddRevocation(Revocation::Sign(authority_.GetRoot(), revocation)->Encode()).value();
  }

  bool RunUntil(const std::function<bool()>& condition, Duration timeout = 60s) {
    const Instant deadline = runtime_.GetNow() + timeout;
    while (!condition()) {
      if (runtime_.GetNow() >= deadline) {
        return false;
      }
      const Instant next_event = events_.empty() ? deadline : events_.begin()->first;
      const Instant now =
          std::max(runtime_.GetNow(), std::min({deadline, next_event, runtime_.GetNextDeadline()}));
      runtime_.SetTime(now, kStartTime + std::chrono::floor<std::chrono::seconds>(now - Instant()));
      runtime_.RunExpiredTimers();
      if (!events_.empty() && events_.begin()->first <= now) {
        events_.extract(events_.begin()).mapped()();
      }
    }
    return true;
  }
  void RunFor(Duration duration) {
    RunUntil([] { return false; }, duration);
  }
  // Waits until every running office is current, and has the same head and no outbox.
  bool Settle(Duration timeout = 60s) {
    return RunUntil([this] { return IsSettled(); }, timeout);
  }
  bool StartAll() {
    for (size_t index = 0; index < offices_.size(); ++index) {
      Start(index);
    }
    return Settle();
  }
  Result<> Submit(size_t index, std::optional<Operation> operation) {
    std::optional<Result<>> result;
    GetLog(index).Submit(std::move(operation), [&](Result<> value) { result = std::move(value); });
    RunUntil([&] { return result.has_value(); });
    return result.value();
  }

  Invitation CreateInvitation(uint32_t max_use_count) {
    return Invitation::Sign(signer_, {.id = random_(),
                                      .terms = {.expires_at = kStartTime + std::chrono::days(7),
                                                .max_use_count = max_use_count},
                                      .office = "office-0"});
  }
  // For a new key.
  ClaimName CreateClaim(const Invitation& invitation, std::string name) {
    return {IssueCertificate(signer_, {.name = std::move(name),
                                       .key = {random_.DrawBytes<kPublicKeySize>()},
                                       .issued_at = runtime_.GetWallTime(),
                                       .expires_at = kStartTime + std::chrono::days(365),
                                       .invitation_use = {{invitation.id}}})
                .value()};
  }

 private:
  struct Office final : MemoryStateStore, LogTransport {
    Office(TestOffices& owner, Identity own_identity)
        : network(owner),
          identity(std::move(own_identity)),
          status_timer(owner.runtime_, [this] { network.ExchangeDigests(*this); }) {}

    bool IsCopy(std::string_view /*name*/) const override { return is_copy; }
    bool IsContinuous() const override { return last_save.has_value(); }
    SaveReceipt WriteValueInBackground(std::string_view name, ByteView value) override {
      auto receipt = std::make_shared<std::atomic<bool>>(false);
      save_time =
          std::max(save_time, network.runtime_.GetNow() + network.DrawDelay(network.save_time_));
      network.Schedule(*this, save_time,
                       [this, receipt, name = std::string(name), value = CopyBytes(value)] {
                         *receipt = WriteValue(name, value).has_value();
                         last_save = *receipt ? GetDisk() : last_save;
                       });
      return receipt;
    }
    void Call(NodeId office, Bytes request, Duration timeout, Callback callback) override {
      network.Call(*this, network.GetOffice(office), std::move(request), timeout,
                   std::move(callback));
    }
    bool HasLink(NodeId office) const override { return CanReach(network.GetOffice(office)); }
    bool CanReach(const Office& other) const { return other.log && other.side == side; }

    TestOffices& network;
    Identity identity;
    std::unique_ptr<MemberLog> log;
    uint64_t process_id = 0;
    int side = 0;
    bool is_copy = false;
    bool keeps_memory = false;
    std::optional<DiskImage> last_save;
    Instant save_time;
    Timer status_timer;
  };

  Office& GetOffice(NodeId id) {
    return **std::ranges::find(offices_, id, [](const std::unique_ptr<Office>& office) {
      return office->identity.certificate.GetId();
    });
  }

  Duration DrawDelay(Duration mean) { return random_.DrawInterval(mean, 0.9); }

  // Drops `event` if the current process of `office` has ended by then.
  void Schedule(Office& office, Instant time, std::function<void()> event) {
    events_.emplace(time, [&office, id = office.process_id, event = std::move(event)] {
      if (office.process_id == id) {
        event();
      }
    });
  }

  void Transmit(const Office& source, Office& target, size_t size, std::function<void()> event) {
    sent_size_ += size;
    if (source.CanReach(target) && random_.DrawFraction() >= loss_rate_) {
      Schedule(target, runtime_.GetNow() + DrawDelay(message_delay_), std::move(event));
    }
  }

  void Call(Office& client, Office& server, Bytes request, Duration timeout,
            LogTransport::Callback callback) {
    ++call_count_;
    const LogTransport::Callback finish = [&client, id = client.process_id,
                                           pending = std::make_shared<LogTransport::Callback>(
                                               std::move(callback))](Result<Bytes> response) {
      if (*pending && client.process_id == id) {
        std::exchange(*pending, nullptr)(std::move(response));
      }
    };
    Schedule(client, runtime_.GetNow() + timeout,
             [finish] { finish(MakeError(ErrorCode::kTimeout, "no response")); });
    const size_t size = request.size();
    if (size > LogTransport::kMaxRequestSize) {
      return;
    }
    Transmit(client, server, size, [this, &client, &server, finish, request = std::move(request)] {
      Respond(server, client,
              server.log->HandleRequest(client.identity.certificate.GetId(), request), finish,
              runtime_.GetNow() + 5s);
    });
  }

  void Respond(Office& server, Office& client, const Result<LogReply>& reply,
               const LogTransport::Callback& finish, Instant deadline) {
    if (!reply || !reply->receipt || *reply->receipt) {
      Transmit(server, client, reply ? reply->response.size() : 0, [reply, finish] {
        finish(reply.map([](const LogReply& value) { return value.response; }));
      });
    } else if (runtime_.GetNow() < deadline) {
      Schedule(server, runtime_.GetNow() + 10ms,
               [=, this, &server, &client] { Respond(server, client, reply, finish, deadline); });
    }
  }

  // Stands for the status messages of a Directory.
  void ExchangeDigests(Office& office) {
    office.status_timer.ArmAfter(DrawDelay(2s));
    const Office& peer = *offices_[random_() % offices_.size()];
    if (office.log && office.CanReach(peer)) {
      office.log->HandlePeerDigest(peer.identity.certificate.GetId(),
                                   peer.log->GetHead().GetFingerprint());
    }
  }

  bool IsSettled() const {
    std::set<LogHead> heads;
    for (const std::unique_ptr<Office>& office : offices_) {
      if (const MemberLog* log = office->log.get()) {
        heads.insert(log->GetHead());
        if (!log->IsCurrent() ||
            log->GetRegistry().GetSize() != log->GetState().registry.GetSize()) {
          return false;
        }
      }
    }
    return heads.size() == 1;
  }

  SeededRandom random_;
  Runtime runtime_{random_, Instant(), kStartTime};
  TestAuthority authority_;
  Issuer signer_;
  MemberStore members_{authority_.GetCaKey(), std::make_shared<VerificationCache>()};
  std::vector<std::unique_ptr<Office>> offices_;
  std::multimap<Instant, std::function<void()>> events_;
  std::map<std::pair<uint64_t, uint64_t>, LogHead> heads_;
  Duration message_delay_ = 50ms;
  Duration save_time_ = 20ms;
  double loss_rate_ = 0;
  size_t call_count_ = 0;
  size_t sent_size_ = 0;
  bool has_forked_ = false;
};

}  // namespace vantage
