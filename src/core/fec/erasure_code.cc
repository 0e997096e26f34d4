#include "fec/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <bitset>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "wire/byte_io.h"

// A source symbol is the packet's 2-byte size, the packet, and zero padding.

namespace vantage {
namespace {

// The size of the multiplication table that ISA-L expands each coefficient to.
constexpr size_t kTableSize = 32;

// Every square submatrix of a Cauchy matrix is invertible, which makes the code MDS.
uint8_t GetCoefficient(size_t repair_index, size_t source_index) {
  return gf_inv(static_cast<uint8_t>((kMaxSourceCount + repair_index) ^ source_index));
}

// Returns uninitialized memory that is valid until the next call. Unlike a new allocation, it is in
// the CPU's cache.
MutableByteView AcquireWorkspace(size_t size) {
  thread_local Bytes workspace;
  workspace.resize(std::max(workspace.size(), size));
  return MutableByteView(workspace).first(size);
}

// Equal-sized symbols in contiguous memory, initially undefined. A thread has one at a time.
class SymbolMatrix {
 public:
  SymbolMatrix(size_t row_count, size_t symbol_size)
      : symbol_size_(symbol_size), data_(AcquireWorkspace(row_count * symbol_size)) {}

  MutableByteView GetRow(size_t index) { return data_.subspan(index * symbol_size_, symbol_size_); }
  void SetSource(size_t index, ByteView packet) {
    ByteWriter writer(GetRow(index));
    writer.WriteU16(static_cast<uint16_t>(packet.size()));
    writer.WriteBytes(packet);
    std::ranges::fill(writer.GetUnwritten(), 0);
  }

  // Returns the product of the row-major matrix `coefficients` and this matrix.
  std::vector<Bytes> MultiplyBy(Bytes coefficients) {
    boost::container::static_vector<uint8_t*, kMaxSourceCount> inputs(data_.size() / symbol_size_);
    for (size_t index = 0; index < inputs.size(); ++index) {
      inputs[index] = GetRow(index).data();
    }
    std::vector<Bytes> product(coefficients.size() / inputs.size());
    boost::container::static_vector<uint8_t*, kMaxRepairCount> outputs(product.size());
    std::ranges::transform(product, outputs.begin(), [this](Bytes& row) {
      row.resize(symbol_size_);
      return row.data();
    });

    Bytes tables(kTableSize * coefficients.size());
    const int input_count = static_cast<int>(inputs.size());
    const int output_count = static_cast<int>(outputs.size());
    ec_init_tables(input_count, output_count, coefficients.data(), tables.data());
    ec_encode_data(static_cast<int>(symbol_size_), input_count, output_count, tables.data(),
                   inputs.data(), outputs.data());
    return product;
  }

 private:
  size_t symbol_size_;
  MutableByteView data_;
};

// `repairs` is not empty.
Result<> ValidateSymbols(std::span<const std::optional<ByteView>> sources,
                         std::span<const RepairSymbolView> repairs) {
  const size_t symbol_size = repairs.front().data.size();
  std::bitset<kMaxRepairCount> seen;
  for (const RepairSymbolView& repair : repairs) {
    if (repair.index >= kMaxRepairCount || seen[repair.index]) {
      return MakeError(ErrorCode::kInvalidArgument, "repeated or out-of-range repair index {}",
                       repair.index);
    }
    seen[repair.index] = true;
    if (repair.data.size() != symbol_size || symbol_size < kRepairOverhead ||
        symbol_size > kMaxSourceSize + kRepairOverhead) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "invalid repair symbol: index={}, size={}, first_symbol_size={}",
                       repair.index, repair.data.size(), symbol_size);
    }
  }
  for (const std::optional<ByteView>& source : sources) {
    if (source && source->size() + kRepairOverhead > symbol_size) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "source packet exceeds its repair symbols: size={}, symbol_size={}",
                       source->size(), symbol_size);
    }
  }
  return {};
}

// Returns the matrix that maps the block, with repair symbol i substituted for source `missing[i]`,
// to the missing sources. With R = A * missing + B * present, missing = A^-1 * (R + B * present).
Bytes BuildDecodeMatrix(size_t source_count, std::span<const size_t> missing,
                        std::span<const RepairSymbolView> repairs) {
  const size_t order = missing.size();
  Bytes square;
  for (size_t row = 0; row < order; ++row) {
    for (const size_t source_index : missing) {
      square.push_back(GetCoefficient(repairs[row].index, source_index));
    }
  }
  Bytes inverse(square.size());
  CheckInvariant(gf_invert_matrix(square.data(), inverse.data(), static_cast<int>(order)) == 0,
                 "a Cauchy matrix is invertible");

  Bytes matrix(order * source_count);
  for (size_t row = 0; row < order; ++row) {
    const MutableByteView output =
        MutableByteView(matrix).subspan(row * source_count, source_count);
    const ByteView factors = ByteView(inverse).subspan(row * order, order);
    for (size_t term = 0; term < order; ++term) {
      for (size_t column = 0; column < source_count; ++column) {
        output[column] ^= gf_mul(factors[term], GetCoefficient(repairs[term].index, column));
      }
    }
    for (size_t term = 0; term < order; ++term) {
      output[missing[term]] = factors[term];
    }
  }
  return matrix;
}

Result<Bytes> ExtractPacket(ByteView symbol) {
  ByteReader reader(symbol);
  const size_t size = reader.ReadU16();
  const ByteView packet = reader.ReadBytes(size);
  if (!reader.IsValid() ||
      std::ranges::any_of(reader.PeekRemaining(), [](uint8_t byte) { return byte != 0; })) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "recovered symbol has an invalid size or padding: size={}, symbol_size={}",
                     size, symbol.size());
  }
  return CopyBytes(packet);
}

}  // namespace

std::vector<Bytes> EncodeRepairSymbols(std::span<const ByteView> sources, size_t repair_count,
                                       size_t first_index) {
  CheckInvariant(!sources.empty() && sources.size() <= kMaxSourceCount &&
                     first_index + repair_count <= kMaxRepairCount,
                 "block dimensions are within the limits");
  if (repair_count == 0) {
    return {};
  }
  const size_t max_size = std::ranges::max(sources, {}, &ByteView::size).size();
  CheckInvariant(max_size <= kMaxSourceSize, "source packets are within kMaxSourceSize");
  SymbolMatrix symbols(sources.size(), max_size + kRepairOverhead);
  Bytes coefficients(repair_count * sources.size());
  for (size_t column = 0; column < sources.size(); ++column) {
    symbols.SetSource(column, sources[column]);
    for (size_t row = 0; row < repair_count; ++row) {
      coefficients[(row * sources.size()) + column] = GetCoefficient(first_index + row, column);
    }
  }
  return symbols.MultiplyBy(std::move(coefficients));
}

Result<std::vector<RecoveredSource>> RecoverSources(
    std::span<const std::optional<ByteView>> sources, std::span<const RepairSymbolView> repairs) {
  const auto missing_count = static_cast<size_t>(std::ranges::count_if(
      sources, [](const std::optional<ByteView>& source) { return !source; }));
  if (sources.size() > kMaxSourceCount || repairs.size() < missing_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "block is not decodable: source_count={}, missing_count={}, repair_count={}",
                     sources.size(), missing_count, repairs.size());
  }
  std::vector<RecoveredSource> recovered;
  if (missing_count == 0) {
    return recovered;
  }
  if (const Result<> valid = ValidateSymbols(sources, repairs); !valid) {
    return tl::unexpected(valid.error());
  }

  SymbolMatrix symbols(sources.size(), repairs.front().data.size());
  std::vector<size_t> missing;
  for (size_t index = 0; index < sources.size(); ++index) {
    if (const std::optional<ByteView>& source = sources[index]) {
      symbols.SetSource(index, *source);
    } else {
      std::ranges::copy(repairs[missing.size()].data, symbols.GetRow(index).begin());
      missing.push_back(index);
    }
  }
  for (const Bytes& symbol :
       symbols.MultiplyBy(BuildDecodeMatrix(sources.size(), missing, repairs))) {
    Result<Bytes> packet = ExtractPacket(symbol);
    if (!packet) {
      return tl::unexpected(packet.error());
    }
    recovered.push_back({.index = missing[recovered.size()], .data = std::move(*packet)});
  }
  return recovered;
}

}  // namespace vantage
