#include "testbed/launcher/host_files.hpp"

#include <fmt/core.h>
#include <fstream>

#include "planning/planner/deployment.hpp"
#include "platform/files/file_writer.hpp"
#include "testbed/record/stream_file.hpp"

namespace wabp {
namespace {

std::filesystem::path get_run_marker_path(const RunSetup& setup) {
  return setup.output_directory / (".wabp-host-" + setup.get_host().name);
}

std::string get_stream_prefix(const RunSetup& setup) { return setup.get_host().name + "@"; }

}  // namespace

std::optional<std::uint64_t> read_unfinished_run_id(const RunSetup& setup) {
  std::uint64_t run_id = 0;
  return std::ifstream(get_run_marker_path(setup)) >> run_id ? std::optional(run_id) : std::nullopt;
}

void mark_run_unfinished(const RunSetup& setup, std::uint64_t run_id) {
  write_file_atomically(get_run_marker_path(setup), std::to_string(run_id) + "\n");
}

void mark_run_finished(const RunSetup& setup) { std::filesystem::remove(get_run_marker_path(setup)); }

void remove_host_files(const RunSetup& setup) {
  for (const NodeId node : setup.placement.get_host_nodes(setup.host_index)) {
    std::filesystem::remove_all(get_node_directory(setup.output_directory, get_node(setup.plan, node)));
  }
  std::filesystem::create_directories(setup.output_directory / "record");
  for (const auto& entry : std::filesystem::directory_iterator(setup.output_directory / "record")) {
    if (entry.path().extension() == kStreamExtension &&
        entry.path().filename().string().starts_with(get_stream_prefix(setup))) {
      std::filesystem::remove(entry.path());
    }
  }
}

std::filesystem::path get_stream_path(const RunSetup& setup, std::uint32_t session_index) {
  return setup.output_directory / "record" /
         fmt::format("{}{}{}", get_stream_prefix(setup), session_index, kStreamExtension);
}

std::filesystem::path get_collected_stream_path(const RunSetup& setup, std::uint32_t session_index) {
  return setup.output_directory / "record" /
         fmt::format("{}collected-{}{}", get_stream_prefix(setup), session_index, kStreamExtension);
}

}  // namespace wabp
