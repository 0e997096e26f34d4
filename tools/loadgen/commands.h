#pragma once

#include "network/scenario.h"

// The subcommands of vantage-loadgen. They use standard input and output, whose formats are in
// docs/internals/testbed.md, and throw std::exception on failure.
namespace vantage::testbed {

void PrintDescription(const Scenario& scenario);
void PrintRoutes(const Scenario& scenario);
void PrintWorkloads(const Scenario& scenario);
void RunLoad(const Scenario& scenario);
void PrintReport(Scenario scenario);

}  // namespace vantage::testbed
