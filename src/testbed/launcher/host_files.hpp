#pragma once

#include "testbed/launcher/run_setup.hpp"

// A host of a run on several machines marks its files with the run's identifier until it has finished, so that it can
// tell a restart within that run from the start of another.

namespace wabp {

/// Returns nullopt unless the host's last run ended before the host had finished.
std::optional<std::uint64_t> read_unfinished_run_id(const RunSetup& setup);
void mark_run_unfinished(const RunSetup& setup, std::uint64_t run_id);
void mark_run_finished(const RunSetup& setup);

/// Removes the host's nodes and streams, but not those of other hosts that share the output directory.
void remove_host_files(const RunSetup& setup);

std::filesystem::path get_stream_path(const RunSetup& setup, std::uint32_t session_index);
std::filesystem::path get_collected_stream_path(const RunSetup& setup, std::uint32_t session_index);

}  // namespace wabp
