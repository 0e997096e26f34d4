#include "checker/scripted_stream.h"

#include <algorithm>
#include <array>
#include <limits>

#include "checker/payload.h"

namespace vantage::checker {
namespace {

constexpr size_t kChunkSize = size_t{32} << 10;
constexpr uint64_t kUntilEnd = std::numeric_limits<uint64_t>::max();

}  // namespace

ScriptedStream::ScriptedStream(const Recorder& recorder, const Script& script, uint32_t destination,
                               const IoFactory& connect)
    : recorder_(recorder),
      side_(Side::kOpener),
      id_(script.Encode()),
      script_(Script::Decode(*id_)) {
  Bytes early_data(std::min<uint64_t>(script_.request_size / 2, 1000));
  GeneratePayload(*id_, side_, 0, early_data);
  written_size_ = early_data.size();
  Record({.type = EventType::kOpen, .value = destination});
  Record({.type = EventType::kWrite, .value = written_size_});
  Result<std::unique_ptr<StreamIo>> io = connect(early_data);
  if (io) {
    io_ = *std::move(io);
  } else {
    Finish(EventType::kError, &io.error());
  }
}

ScriptedStream::ScriptedStream(const Recorder& recorder, std::unique_ptr<StreamIo> io)
    : recorder_(recorder), side_(Side::kAcceptor), io_(std::move(io)) {}

void ScriptedStream::Advance() {
  if (is_finished_) {
    return;
  }
  if (side_ == Side::kOpener ? AdvanceOpener() : ReadStreamId() && AdvanceAcceptor()) {
    Finish(EventType::kClose);
  }
}

void ScriptedStream::RecordCrash() {
  if (!is_finished_) {
    Record({.type = EventType::kReset});
    is_finished_ = true;
  }
}

bool ScriptedStream::AdvanceOpener() {
  if (script_.behavior == Behavior::kOpenerReset) {
    // The first response byte shows that the acceptor has the stream.
    WriteUpTo(script_.request_size / 2, /*shut_down=*/false);
    if (ReadUpTo(1)) {
      Finish(EventType::kReset);
    }
    return false;
  }
  const bool is_written = WriteUpTo(script_.request_size, /*shut_down=*/true);
  if (script_.behavior == Behavior::kEarlyResponse) {
    return ReadUpTo(script_.response_size);
  }
  if (script_.behavior == Behavior::kSlowOpener && is_written && !WaitIdle()) {
    return false;
  }
  const bool is_read = ReadUpTo(kUntilEnd);
  if (is_read && write_error_) {
    Finish(EventType::kError, &*write_error_);
  }
  return !is_finished_ && WaitCommitted(script_.request_size / 2) &&
         WaitCommitted(script_.request_size) && is_read && is_written;
}

bool ScriptedStream::AdvanceAcceptor() {
  const Behavior behavior = script_.behavior;
  if (behavior == Behavior::kSlowAcceptor && !WaitIdle()) {
    return false;
  }
  if (behavior == Behavior::kDuplex || behavior == Behavior::kOpenerReset) {
    WriteUpTo(script_.response_size, /*shut_down=*/true);
  }
  if (behavior != Behavior::kEarlyResponse) {
    if (!ReadUpTo(script_.request_size / 2)) {
      return false;
    }
    Commit(script_.request_size / 2);
    if (!ReadUpTo(kUntilEnd)) {
      return false;
    }
  }
  if (behavior == Behavior::kAcceptorReset) {
    if (WriteUpTo(script_.response_size / 2, /*shut_down=*/false)) {
      Finish(EventType::kReset);
    }
    return false;
  }
  if (!WriteUpTo(script_.response_size, /*shut_down=*/true)) {
    return false;
  }
  if (write_error_) {
    Finish(EventType::kError, &*write_error_);
    return false;
  }
  if (behavior == Behavior::kLateCommit && !WaitIdle()) {
    return false;
  }
  Commit(read_size_);
  return true;
}

bool ScriptedStream::ReadStreamId() {
  while (!id_) {
    std::array<uint8_t, kStreamIdSize> buffer{};
    const auto result = io_->Read(std::span(buffer).first(kStreamIdSize - id_bytes_.size()));
    if (!result || (result->size == 0 && result->is_end)) {
      // A clean end without a stream ID is recorded as stream 0, which nobody opened.
      id_ = result ? std::optional<uint64_t>(0) : std::nullopt;
      Finish(EventType::kReset);
    }
    if (is_finished_ || result->size == 0) {
      return false;
    }
    id_bytes_.insert(id_bytes_.end(), buffer.begin(), buffer.begin() + result->size);
    if (id_bytes_.size() == kStreamIdSize) {
      id_ = 0;
      for (size_t index = 0; index < kStreamIdSize; ++index) {
        *id_ |= uint64_t{id_bytes_[index]} << (8 * index);
      }
      script_ = Script::Decode(*id_);
      read_size_ = kStreamIdSize;
      Record({.type = EventType::kAccept});
      Record(
          {.type = EventType::kRead, .value = read_size_, .checksum = ComputeChecksum(id_bytes_)});
    }
  }
  return true;
}

bool ScriptedStream::WaitIdle() {
  const Duration now = recorder_.get_time();
  if (!idle_deadline_) {
    const Duration duration = script_.GetIdleDuration();
    idle_deadline_ = now + duration;
    Record({.type = EventType::kIdle, .value = static_cast<uint64_t>(duration.count())}, now);
  }
  return now >= *idle_deadline_;
}

bool ScriptedStream::WriteUpTo(uint64_t size, bool shut_down) {
  std::array<uint8_t, kChunkSize> buffer;
  while (written_size_ < size && !write_error_) {
    const auto chunk =
        std::span(buffer).first(std::min<uint64_t>(kChunkSize, size - written_size_));
    GeneratePayload(*id_, side_, written_size_, chunk);
    const Duration time = recorder_.get_time();
    const Result<size_t> taken_size = io_->Write(chunk);
    if (!taken_size) {
      write_error_ = taken_size.error();
    } else if (*taken_size == 0) {
      return false;
    } else {
      written_size_ += *taken_size;
      Record({.type = EventType::kWrite, .value = *taken_size}, time);
    }
  }
  if (shut_down && !is_shut_down_ && !write_error_) {
    is_shut_down_ = true;
    Record({.type = EventType::kShutdown});
    io_->ShutdownWrite();
  }
  return true;
}

bool ScriptedStream::ReadUpTo(uint64_t max_size) {
  std::array<uint8_t, kChunkSize> buffer;
  while (read_size_ < max_size && !has_read_end_) {
    const auto result =
        io_->Read(std::span(buffer).first(std::min<uint64_t>(kChunkSize, max_size - read_size_)));
    if (!result) {
      Finish(EventType::kError, &result.error());
      return false;
    }
    if (result->size > 0) {
      read_size_ += result->size;
      Record({.type = EventType::kRead,
              .value = result->size,
              .checksum = ComputeChecksum(std::span(buffer).first(result->size))});
    } else if (result->is_end) {
      has_read_end_ = true;
      Record({.type = EventType::kEnd});
    } else {
      return false;
    }
  }
  return true;
}

bool ScriptedStream::WaitCommitted(uint64_t offset) {
  if (!io_->SupportsCommit() || commit_offset_ >= offset) {
    return true;
  }
  const Result<bool> is_committed = io_->IsCommitted(offset);
  // A failed stream may still hold a complete response, which is read first.
  if (!is_committed && has_read_end_) {
    Finish(EventType::kError, &is_committed.error());
  } else if (is_committed.value_or(false)) {
    commit_offset_ = offset;
    Record({.type = EventType::kCommitted, .value = offset});
  }
  return is_committed.value_or(false);
}

void ScriptedStream::Commit(uint64_t offset) {
  if (io_->SupportsCommit() && offset > commit_offset_ && offset <= read_size_) {
    commit_offset_ = offset;
    Record({.type = EventType::kCommit, .value = offset});
    io_->Commit(offset);
  }
}

void ScriptedStream::Finish(EventType type, const Error* error) {
  Event event{.type = type};
  if (error != nullptr) {
    event.value = error->peer_may_have_data ? 1 : 0;
    event.error = GetErrorName(error->code);
  }
  Record(std::move(event));
  is_finished_ = true;
  if (io_ != nullptr) {
    type == EventType::kClose ? io_->Close() : io_->Reset();
  }
}

void ScriptedStream::Record(Event event, std::optional<Duration> time) const {
  if (id_) {
    event.time = time ? *time : recorder_.get_time();
    event.node = recorder_.node;
    event.stream = *id_;
    event.side = side_;
    recorder_.add_event(std::move(event));
  }
}

}  // namespace vantage::checker
