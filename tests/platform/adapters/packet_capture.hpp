#pragma once

#include <gtest/gtest.h>
#include <sstream>

#include "platform/adapters/iec61850/ber.hpp"
#include "support/temporary_directory.hpp"
#include "testbed/process/child_process.hpp"

namespace wabp {

/// Reads captures and decodes frames with Wireshark's tools.
class CaptureTools {
 public:
  std::vector<FrameBuffer> read_frames(const std::filesystem::path& capture) const {
    run_tool({"editcap", "-F", "pcap", capture, get_scratch_capture()});
    std::ifstream file(get_scratch_capture(), std::ios::binary);
    file.ignore(sizeof kFileHeader);
    std::vector<FrameBuffer> frames;
    for (RecordHeader header{}; file.read(reinterpret_cast<char*>(&header), sizeof header);) {
      file.read(reinterpret_cast<char*>(frames.emplace_back(header.captured_size).data()), header.captured_size);
    }
    return frames;
  }

  std::filesystem::path write_capture(const std::vector<FrameBuffer>& frames) const {
    std::ofstream file(get_scratch_capture(), std::ios::binary);
    file.write(reinterpret_cast<const char*>(&kFileHeader), sizeof kFileHeader);
    for (const FrameBuffer& frame : frames) {
      const auto size = static_cast<std::uint32_t>(frame.size());
      const RecordHeader header{.captured_size = size, .original_size = size};
      file.write(reinterpret_cast<const char*>(&header), sizeof header);
      file.write(reinterpret_cast<const char*>(frame.data()), size);
    }
    return get_scratch_capture();
  }

  /// Returns a line of '|'-separated `fields` for each well-formed frame that matches `filter`.
  std::vector<std::string> decode_fields(const std::filesystem::path& capture, const std::string& filter,
                                         const std::vector<std::string>& fields) const {
    std::vector<std::string> arguments{"tshark",
                                       "-r",
                                       capture,
                                       "-Y",
                                       filter + " && !_ws.malformed",
                                       "-Tfields",
                                       "-Eseparator=|",
                                       "-osv.decode_data_as_phsmeas:TRUE"};
    for (const std::string& field : fields) {
      arguments.push_back("-e" + field);
    }
    std::istringstream output(run_tool(arguments));
    std::vector<std::string> lines;
    for (std::string line; std::getline(output, line);) {
      if (line.find('|') != std::string::npos) {
        lines.push_back(line);
      }
    }
    return lines;
  }

 private:
  /// Version 2.4 of the pcap format, with Ethernet frames.
  static constexpr std::array<std::uint32_t, 6> kFileHeader{0xA1B2C3D4, 0x00040002, 0, 0, 65535, 1};
  struct RecordHeader {
    std::uint64_t time = 0;
    std::uint32_t captured_size = 0;
    std::uint32_t original_size = 0;
  };

  std::filesystem::path get_scratch_capture() const { return directory_.get_path() / "frames.pcap"; }

  std::string run_tool(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), "/usr/bin/env");
    const ProgramInvocation invocation{.arguments = arguments, .output_file = directory_.write_file("output", "")};
    EXPECT_EQ(ChildProcess::spawn_program(invocation).wait_for_exit(), 0) << directory_.read_file("output");
    return directory_.read_file("output");
  }

  TemporaryDirectory directory_;
};

}  // namespace wabp
