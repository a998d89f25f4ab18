#include "testbed/record/run_directory.hpp"

#include <fmt/core.h>
#include <unistd.h>
#include <zlib.h>
#include <algorithm>
#include <map>
#include <memory>

#include "common/core/errors.hpp"
#include "platform/files/file_writer.hpp"
#include "testbed/record/chunk_assembler.hpp"
#include "testbed/record/earlier_records.hpp"
#include "testbed/record/record_codec.hpp"
#include "testbed/record/stream_file.hpp"

namespace wabp {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRecordExtension = ".record";

struct FileHeader {
  std::array<char, 8> magic{'w', 'a', 'b', 'p', '-', 'r', 'u', 'n'};
  std::uint32_t version = kRecordVersion;
};

void write_compressed_file(const fs::path& path, ByteSpan bytes) {
  write_file_atomically(path, [&](std::FILE* stream) {
    gzFile file = gzdopen(::dup(::fileno(stream)), "wb3");
    const bool is_written = file != nullptr && gzfwrite(bytes.data(), 1, bytes.size(), file) == bytes.size();
    return gzclose(file) == Z_OK && is_written;
  });
}

std::vector<std::uint8_t> read_compressed_file(const fs::path& path) {
  const std::unique_ptr<gzFile_s, int (*)(gzFile)> file(gzopen(path.c_str(), "rb"), gzclose);
  if (!file) {
    throw InputError(fmt::format("{}: {}", path.string(), std::strerror(errno)));
  }
  std::vector<std::uint8_t> bytes;
  std::array<std::uint8_t, 65536> buffer{};
  while (const std::size_t size = gzfread(buffer.data(), 1, buffer.size(), file.get())) {
    bytes.insert(bytes.end(), buffer.begin(), buffer.begin() + size);
  }
  int status = Z_OK;
  const char* message = gzerror(file.get(), &status);
  if (status != Z_OK) {
    throw InputError(message);
  }
  return bytes;
}

RunRecord read_record_file(const fs::path& path) {
  const std::vector<std::uint8_t> bytes = read_compressed_file(path);
  ByteSpan input = bytes;
  FileHeader header{.magic = {}};
  if (input.size() >= sizeof header) {
    decode_record_value(input, header);
  }
  if (header.magic != FileHeader{}.magic) {
    throw InputError(fmt::format("{}: not a wabp run record", path.string()));
  }
  if (header.version < kOldestRecordVersion || header.version > FileHeader{}.version) {
    throw InputError(fmt::format("{}: record version {} is not supported; expected {}", path.string(), header.version,
                                 FileHeader{}.version));
  }
  RunRecord record;
  try {
    if (header.version < FileHeader{}.version) {
      decode_earlier_record(input, header.version, record);
    } else {
      decode_record_value(input, record);
    }
  } catch (const std::length_error& error) {
    throw InputError(fmt::format("{}: byte {}: {}", path.string(), bytes.size() - input.size(), error.what()));
  }
  return record;
}

std::vector<fs::path> find_files(const fs::path& run_directory, std::string_view extension) {
  if (!fs::is_directory(run_directory)) {
    throw InputError(fmt::format("{}: not a directory", run_directory.string()));
  }
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(run_directory)) {
    if (entry.path().extension() == extension && entry.is_regular_file() &&
        !entry.path().filename().string().starts_with('.')) {
      paths.push_back(entry.path());
    }
  }
  std::sort(paths.begin(), paths.end());
  return paths;
}

void add_streams(const std::vector<fs::path>& paths, RunRecord& record) {
  ChunkAssembler assembler;
  for (const fs::path& path : paths) {
    const std::optional<std::uint64_t> run_id =
        read_stream_file(path, [&](ByteSpan chunk) { assembler.add_chunk(chunk); });
    if (run_id && run_id != record.failures.run_id) {
      throw InputError(fmt::format(
          "{} is from another run than the coordinator's record; expected the records of one run", path.string()));
    }
  }
  if (record.failures.run_id) {
    assembler.complete_record(record);
  }
}

}  // namespace

void write_run_record(const fs::path& run_directory, std::string_view part_name, const RunRecord& record) {
  std::vector<std::uint8_t> bytes;
  encode_record_value(FileHeader{}, bytes);
  encode_record_value(record, bytes);
  const fs::path path = run_directory / "record" / fmt::format("{}{}", part_name, kRecordExtension);
  fs::create_directories(path.parent_path());
  write_compressed_file(path, bytes);
}

RunRecord read_run_record(const fs::path& run_directory) {
  RunRecord total;
  std::map<std::string, fs::path> source_paths;
  const auto check_unique = [&](const std::string& item, const fs::path& path) {
    if (const auto [source, is_new] = source_paths.emplace(item, path); !is_new) {
      throw InputError(fmt::format("{} and {} both hold {}; expected the records of one run", source->second.string(),
                                   path.string(), item));
    }
  };
  const std::vector<fs::path> record_paths = find_files(run_directory, kRecordExtension);
  const std::vector<fs::path> stream_paths = find_files(run_directory, kStreamExtension);
  if (record_paths.empty() && stream_paths.empty()) {
    throw InputError(fmt::format("{}: no {} file; expected the output directory of `wabp run` or `wabp simulate`",
                                 run_directory.string(), kRecordExtension));
  }
  for (const fs::path& path : record_paths) {
    RunRecord part = read_record_file(path);
    if (part.description) {
      check_unique("a run's description", path);
    }
    for (const HostRecord& host : part.hosts) {
      check_unique(fmt::format("the record of host \"{}\"", host.name), path);
    }
    merge_run_record(total, std::move(part));
  }
  if (!total.description) {
    throw InputError(
        fmt::format("{}: the record of the host that ran the grid simulator is missing", run_directory.string()));
  }
  add_streams(stream_paths, total);
  return total;
}

}  // namespace wabp
