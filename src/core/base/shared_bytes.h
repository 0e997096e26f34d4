#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <cstdint>
#include <memory>

#include "base/bytes.h"

namespace vantage {

// Uninitialized memory with a reference count, in the size of one pointer. The count is not atomic,
// so only the thread that runs the core may copy or destroy this. It shares no cache line with the
// bytes, which other threads use.
class SharedStorage {
 public:
  SharedStorage() = default;
  explicit SharedStorage(size_t size) : block_(new Block(size)) {}

  explicit operator bool() const { return block_ != nullptr; }
  uint8_t* GetData() const { return block_->data.get(); }
  bool IsShared() const { return block_->use_count() > 1; }

 private:
  // NOLINTBEGIN(*-avoid-c-arrays)
  struct Block : boost::intrusive_ref_counter<Block, boost::thread_unsafe_counter> {
    explicit Block(size_t size) : data(std::make_unique_for_overwrite<uint8_t[]>(size)) {}

    std::unique_ptr<uint8_t[]> data;
  };
  // NOLINTEND(*-avoid-c-arrays)

  boost::intrusive_ptr<Block> block_;
};

// Bytes that stay valid and unchanged while this object exists, so any thread may read them.
struct SharedBytes {
  SharedStorage storage;
  ByteView bytes;
};

}  // namespace vantage
