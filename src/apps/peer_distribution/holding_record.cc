#include "peer_distribution/holding_record.h"

#include <algorithm>

#include "file_system/native_file_system.h"
#include "io/durable_file.h"
#include "transfer/peer_protocol.h"
#include "transfer/result_macros.h"
#include "wire/byte_io.h"

namespace vantage {
namespace {

namespace fs = std::filesystem;

constexpr uint8_t kFormatVersion = 1;
constexpr size_t kMaxRecordSize = size_t{512} << 20;

Result<transfer::FilePointer> ReopenFile(const HoldingRecord::File& file) {
  const fs::path path = file.path;
  ASSIGN_OR_RETURN(
      const transfer::DirectoryPointer root,
      transfer::GetNativeFileSystem().OpenRoot(path.root_path().string(), "",
                                               transfer::Confinement::kBeneathWithoutSymlinks));
  ASSIGN_OR_RETURN(
      transfer::FilePointer handle,
      root->OpenFile(path.relative_path().generic_string(), transfer::OpenMode::kRead));
  ASSIGN_OR_RETURN(const transfer::FileStatus status, handle->GetStatus());
  if (status.type != transfer::FileType::kFile || status.inode != file.inode) {
    return MakeError(ErrorCode::kIo, "the file has been replaced");
  }
  return handle;
}

Result<RestoredHolding> RestoreHolding(const fs::path& path, size_t max_file_count) {
  ASSIGN_OR_RETURN(const HoldingRecord record,
                   ReadBoundedFile(path, kMaxRecordSize).and_then(HoldingRecord::Decode));
  RestoredHolding holding{.swarm = record.swarm,
                          .origin = record.origin,
                          .layout = transfer::PieceLayout(record.total_size),
                          .files = std::make_shared<PassedFiles>(),
                          .record_path = path};
  RETURN_IF_ERROR(transfer::DecodeChunks(record.chunks, holding.layout));
  for (const HoldingRecord::File& file :
       std::span(record.files).first(std::min(record.files.size(), max_file_count))) {
    ReopenFile(file).map([&](transfer::FilePointer handle) {
      holding.files->AddFile(file.index, std::move(handle));
    });
  }
  for (swarm::PieceIndex index = 0; index < holding.layout.GetPieceCount(); ++index) {
    if (std::ranges::all_of(holding.layout.GetPieceChunks(index),
                            [&](const transfer::PieceChunk& chunk) {
                              return holding.files->FindFile(chunk.file_index).has_value();
                            })) {
      holding.pieces.push_back(index);
    }
  }
  return holding;
}

}  // namespace

Result<HoldingRecord> HoldingRecord::Decode(ByteView payload) {
  ByteReader reader(payload);
  const uint8_t format_version = reader.ReadU8();
  HoldingRecord record{reader.ReadArray<sizeof(swarm::SwarmId)>(), NodeId{reader.ReadU64()},
                       reader.ReadU64(), CopyBytes(reader.ReadBlob())};
  while (!reader.IsEmpty()) {
    record.files.push_back({reader.ReadU32(), std::string(reader.ReadText()), reader.ReadU64()});
  }
  if (!reader.IsValid() || format_version != kFormatVersion) {
    return MakeError(ErrorCode::kIo, "malformed record of a served version");
  }
  return record;
}

Bytes HoldingRecord::Encode() const {
  Bytes payload;
  ByteWriter writer(payload);
  writer.WriteU8(kFormatVersion);
  writer.WriteBytes(swarm);
  writer.WriteU64(static_cast<uint64_t>(origin));
  writer.WriteU64(total_size);
  writer.WriteBlob(chunks);
  for (const File& file : files) {
    writer.WriteU32(file.index);
    writer.WriteText(file.path);
    writer.WriteU64(file.inode);
  }
  return payload;
}

HoldingFile::~HoldingFile() {
  if (std::error_code error; !is_kept_) {
    fs::remove(path_, error);
  }
}

void HoldingFile::Write(HoldingRecord record, const transfer::PieceLayout& layout,
                        const PassedFiles& files) const {
  record.chunks = transfer::EncodeChunks(layout.GetChunks());
  files.VisitFiles([&](uint32_t index, const transfer::File& file) {
    const Result<transfer::FileStatus> status = file.GetStatus();
    if (const Result<std::string> path = file.ResolvePath(); path && status) {
      record.files.push_back({index, *path, status->inode});
    }
  });
  static_cast<void>(WriteDurableFile(path_, record.Encode(), ExistingFile::kReplace));
}

void RestoreHoldings(std::vector<fs::path> paths, Duration max_age, size_t max_file_count,
                     const std::function<void(std::shared_ptr<RestoredHolding> holding)>& visit) {
  std::error_code error;
  std::multimap<fs::file_time_type, fs::path, std::greater<>> records;
  for (fs::path& path : paths) {
    const fs::file_time_type time = fs::last_write_time(path, error);
    records.emplace(time, std::move(path));
  }
  for (const auto& [time, path] : records) {
    Result<RestoredHolding> holding = RestoreHolding(path, max_file_count);
    if (!holding || holding->pieces.empty() || time < fs::file_time_type::clock::now() - max_age) {
      fs::remove(path, error);
      continue;
    }
    max_file_count -= holding->files->GetFileCount();
    visit(std::make_shared<RestoredHolding>(std::move(*holding)));
  }
}

}  // namespace vantage
