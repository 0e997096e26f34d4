#pragma once

#include <boost/json/object.hpp>
#include <filesystem>

#include "membership/certificate.h"

// The root signs without the offices, which also give out names. These functions keep the two
// consistent through the daemon of any member. Each `certificate` is from the root.

namespace vantage {

// Fails if an office reports that another machine holds the name, with a certificate that was
// issued after `revoked_until`. Succeeds without an answer: the CA must work without the mesh.
Result<> CheckNameInMesh(const std::filesystem::path& socket_path, const Certificate& certificate,
                         WallTime revoked_until);

// Commits `certificate` to the membership log, so that no token can take its name. Returns a
// storage report, which must pass CheckOtherHolder().
Result<boost::json::object> ReserveName(const std::filesystem::path& socket_path,
                                        const Certificate& certificate,
                                        WallTime revoked_until = WallTime());

// As CheckNameInMesh().
Result<> CheckOtherHolder(const boost::json::object& report, const Certificate& certificate,
                          WallTime revoked_until = WallTime());

}  // namespace vantage
