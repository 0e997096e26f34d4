#include <filesystem>
#include <fstream>
#include <iterator>

#include "fuzz/fuzz_target.h"
#include "network/scenario.h"

namespace vantage::fuzz {

std::vector<Bytes> ListSeedInputs() {
  std::vector<Bytes> inputs;
  for (const auto& entry : std::filesystem::directory_iterator(SCENARIO_DIRECTORY)) {
    if (entry.path().extension() == ".toml") {
      std::ifstream file(entry.path());
      inputs.emplace_back(std::istreambuf_iterator(file), std::istreambuf_iterator<char>());
    }
  }
  return inputs;
}

void RunInput(ByteView input) {
  // These keys name files, which the fuzzer must not choose.
  const std::string_view text = AsText(input);
  if (text.find("trace") == std::string_view::npos &&
      text.find("matrix") == std::string_view::npos) {
    std::ignore = testbed::ParseScenario(text, "input", {.scale = 0.01});
  }
}

}  // namespace vantage::fuzz
