#include "fuzz/fuzz_target.h"

#include <filesystem>
#include <fstream>

// Writes the seed inputs to the corpus directory, if the last argument is one.
extern "C" int LLVMFuzzerInitialize(int* argc, char*** argv) {
  const std::filesystem::path corpus_directory = (*argv)[*argc - 1];
  if (std::filesystem::is_directory(corpus_directory)) {
    size_t index = 0;
    for (const vantage::Bytes& input : vantage::fuzz::ListSeedInputs()) {
      std::ofstream(corpus_directory / fmt::format("seed-{}", index++)) << vantage::AsText(input);
    }
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  vantage::fuzz::RunInput({data, size});
  return 0;
}
