#include "peer_distribution/holding_record.h"

#include <algorithm>
#include <array>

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
  if (status.type != transfer::FileType::kFile || status.inode != file.inode ||
      status.change_time != file.change_time) {
    return MakeError(ErrorCode::kIo, "the file has changed");
  }
  return handle;
}

// A record lends the daemon's rights, so it may name only a file that `passed_file` can read. That
// descriptor can be O_PATH, or have a path of another mount namespace.
Result<HoldingRecord::File> DescribeFile(uint32_t index, const transfer::File& passed_file) {
  ASSIGN_OR_RETURN(const transfer::FileStatus status, passed_file.GetStatus());
  ASSIGN_OR_RETURN(std::string path, passed_file.ResolvePath());
  std::array<uint8_t, 1> byte{};
  RETURN_IF_ERROR(passed_file.Read(0, byte));
  HoldingRecord::File file{index, std::move(path), status.inode, status.change_time};
  ASSIGN_OR_RETURN(const transfer::FilePointer handle, ReopenFile(file));
  ASSIGN_OR_RETURN(const transfer::FileStatus reopened_status, handle->GetStatus());
  if (!reopened_status.IsSameInode(status)) {
    return MakeError(ErrorCode::kIo, "the path leads to another file");
  }
  return file;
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
    record.files.push_back({reader.ReadU32(),
                            std::string(reader.ReadText()),
                            reader.ReadU64(),
                            {static_cast<int64_t>(reader.ReadU64()), reader.ReadU32()}});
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
    writer.WriteU64(file.change_time.seconds);
    writer.WriteU32(file.change_time.nanoseconds);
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
    if (Result<HoldingRecord::File> described = DescribeFile(index, file)) {
      record.files.push_back(std::move(*described));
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
