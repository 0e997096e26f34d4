// Checks the union of the history files on the command line. Exits with 1 on a violation.

#include <fstream>
#include <span>
#include <sstream>

#include "checker/checker.h"

int main(int argc, char** argv) {
  namespace checker = vantage::checker;
  if (argc < 2) {
    fmt::print(stderr, "usage: vantage-check-history [--safety-only] FILE...\n");
    return 2;
  }
  checker::History history;
  checker::Limits limits{.registers_service_late = true};
  for (const char* path : std::span(argv, argc).subspan(1)) {
    if (std::string_view(path) == "--safety-only") {
      limits.checks_liveness = false;
      continue;
    }
    std::ifstream file(path);
    if (!file) {
      fmt::print(stderr, "{}: cannot open the file\n", path);
      return 2;
    }
    std::ostringstream text;
    text << file.rdbuf();
    const auto events = checker::ParseHistory(text.view());
    if (!events) {
      fmt::print(stderr, "{}: {}\n", path, events.error().message);
      return 2;
    }
    history.insert(history.end(), events->begin(), events->end());
  }
  const checker::Verdict verdict = checker::CheckHistory(std::move(history), limits);
  for (const checker::Violation& violation : verdict.violations) {
    fmt::print("{}\n", violation.ToString());
  }
  fmt::print("{}\n", verdict.FormatSummary());
  return verdict.violations.empty() ? 0 : 1;
}
