#include "mirror/mirror_service.h"

#include <algorithm>
#include <array>

#include "base/text.h"
#include "mirror/mirror.h"
#include "mirror/share_sequencer.h"
#include "mirror/watch_server.h"

namespace vantage::transfer {

MirrorService::MirrorService(const Config& config, std::shared_ptr<TransferLog> log)
    : log_(std::move(log)),
      watch_server_(std::make_unique<WatchServer>(config, threads_, registry_)),
      create_sequencer_(
          CreateSequencerFactory(watch_server_->GetHistory(), config.state_directory)) {}

MirrorService::~MirrorService() { Stop(0s); }

void MirrorService::Reconfigure(const Config& config) {
  watch_server_->Reconfigure(config);
  start_status_ = {};
  std::erase_if(mirrors_, [&](const std::shared_ptr<Mirror>& mirror) {
    const bool is_removed = std::ranges::count(config.mirrors, mirror->GetConfig()) == 0;
    if (is_removed) {
      mirror->Stop();
    }
    return is_removed;
  });
  const auto current_config = std::make_shared<const Config>(config);
  for (const std::shared_ptr<Mirror>& mirror : mirrors_) {
    mirror->SetCurrentConfig(current_config);
  }
  for (const MirrorConfig& table : config.mirrors) {
    if (std::ranges::count(mirrors_, table, &Mirror::GetConfig) != 0) {
      continue;
    }
    const auto mirror =
        std::make_shared<Mirror>(table, config, log_, registry_->GetSlot(table.path));
    if (threads_.StartThread([mirror] { mirror->Run(); })) {
      mirrors_.push_back(mirror);
    } else {
      start_status_ =
          MakeError(ErrorCode::kIo, "cannot run mirror {}: the process is at its thread limit",
                    QuoteText(table.path.string()));
    }
  }
}

const ServerThread& MirrorService::GetServerThread() const { return watch_server_->GetThread(); }

bool MirrorService::Stop(Duration timeout) {
  std::ranges::for_each(mirrors_, &Mirror::Stop);
  watch_server_->Stop();
  return threads_.WaitForThreads(timeout);
}

std::vector<CopyLayout> MirrorService::ListCopyLayouts() const {
  std::vector<CopyLayout> layouts(mirrors_.size());
  std::ranges::transform(mirrors_, layouts.begin(), &Mirror::GetLayout);
  return layouts;
}

boost::json::array MirrorService::DescribeMirrors() const {
  constexpr std::array kStateNames = {"connecting", "outside_hours", "updating", "current",
                                      "failed"};
  boost::json::array mirrors;
  for (const std::shared_ptr<Mirror>& mirror : mirrors_) {
    const MirrorStatus status = mirror->GetStatus();
    mirrors.push_back({{"from", MaskUnprintable(mirror->GetConfig().from.ToString())},
                       {"path", MaskUnprintable(mirror->GetConfig().path.string())},
                       {"state", kStateNames.at(static_cast<size_t>(status.state))},
                       {"node", status.node},
                       {"version", status.version ? EncodeHex(*status.version) : ""},
                       {"problem", status.problem}});
  }
  return mirrors;
}

std::string MirrorService::DescribeProblem() const {
  for (const std::shared_ptr<Mirror>& mirror : mirrors_) {
    if (const MirrorStatus status = mirror->GetStatus(); !status.IsHealthy()) {
      return fmt::format("mirror {}: {}", QuoteText(mirror->GetConfig().path.string()),
                         status.problem);
    }
  }
  return "";
}

}  // namespace vantage::transfer
