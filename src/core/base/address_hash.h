#pragma once

#include <boost/container_hash/hash.hpp>
#include <cstddef>

#include "base/address.h"

namespace vantage {

// Unkeyed, so a table that uses it must bound its size.
struct AddressHash {
  size_t operator()(const SocketAddress& address) const noexcept {
    size_t hash = boost::hash_range(address.ip.data(), address.ip.data() + address.ip.size());
    boost::hash_combine(hash, address.port);
    return hash;
  }
};

}  // namespace vantage
