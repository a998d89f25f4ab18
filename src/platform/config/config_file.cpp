#include "platform/config/config_file.hpp"

#include <sys/stat.h>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>
#include <cstring>
#include <fstream>
#include <sstream>

#include "common/core/errors.hpp"
#include "platform/config/config_validation.hpp"
#include "platform/config/toml_location.hpp"
#include "platform/config/toml_writer.hpp"
#include "platform/files/file_writer.hpp"

namespace wabp {
namespace {

constexpr int kFileVersion = 1;
constexpr std::size_t kMinTokenSize = 16;

struct KeyFilePeer {
  NodeId id{};
  std::string key;
  std::optional<std::string> alternate_key;
};
BOOST_DESCRIBE_STRUCT(KeyFilePeer, (), (id, key, alternate_key))

struct KeyFile {
  std::vector<KeyFilePeer> peers;
};
BOOST_DESCRIBE_STRUCT(KeyFile, (), (peers))

struct OperatorKeyFile {
  std::string name;
  std::string private_key;
};
BOOST_DESCRIBE_STRUCT(OperatorKeyFile, (), (name, private_key))

template <class Contents>
Contents read_document(const toml::table& document) {
  Contents contents;
  TomlTableReader reader(document);
  reader.check_version(kFileVersion);
  reader.read_members(contents);
  reader.reject_unknown_keys();
  return contents;
}

template <class Contents>
void write_document(const std::filesystem::path& file, const Contents& contents, mode_t mode) {
  try {
    write_file_atomically(file, fmt::format("version = {}\n{}", kFileVersion, format_toml_table(contents)), mode);
  } catch (const std::system_error& error) {
    throw InputError(error.what());
  }
}

/// Prefixes `directory` to each relative path that `value` contains.
template <class T>
void resolve_relative_paths(T& value, const std::filesystem::path& directory) {
  if constexpr (std::is_same_v<T, std::filesystem::path>) {
    value = value.empty() ? value : directory / value;
  } else if constexpr (TomlOptional<T>) {
    if (value) {
      resolve_relative_paths(*value, directory);
    }
  } else if constexpr (TomlArray<T>) {
    for (auto& item : value) {
      resolve_relative_paths(item, directory);
    }
  } else if constexpr (TomlStruct<T>) {
    for_each_toml_member(value, [&](const std::string&, auto& member) { resolve_relative_paths(member, directory); });
  }
}

template <class Config, class Validator>
Config read_daemon_config(const std::filesystem::path& file, const toml::table& document, Validator validate) {
  const char* other_role = std::is_same_v<Config, MasterDaemonConfig> ? "substation" : "master";
  if (const toml::table* table = document[other_role].as_table()) {
    throw InputError(fmt::format("{0}:{1}: [{2}]: this is a configuration for wabp-{2}", file.string(),
                                 table->source().begin.line, other_role));
  }
  auto config = read_document<Config>(document);
  validate(config);
  resolve_relative_paths(config, file.parent_path());
  return config;
}

template <class Config>
Config read_daemon_config(const std::filesystem::path& file, const toml::table& document) {
  return read_daemon_config<Config>(file, document, [&](const Config& config) { validate_config(config, document); });
}

MasterDaemonConfig read_client_config(const std::filesystem::path& file, const toml::table& document) {
  return read_daemon_config<MasterDaemonConfig>(file, document, [&](MasterDaemonConfig& config) {
    const auto authority = std::exchange(config.master.area.authority, {});
    validate_config(config, document);
    config.master.area.authority = authority;
  });
}

void check_private_file(const std::filesystem::path& file) {
  const auto mode = static_cast<mode_t>(std::filesystem::status(file).permissions());
  if ((mode & S_IRWXO) != 0) {
    throw InputError(
        fmt::format("{}: mode {:04o} gives every user access to a secret; set it to 0600", file.string(), mode));
  }
}

/// The error message omits `text`, which is secret.
template <class Bytes = Key>
Bytes parse_key(const std::string& text, const toml::node& table, std::string_view name) {
  Bytes key{};
  if (!is_hexadecimal(text, 2 * key.size())) {
    const toml::node* value = table.as_table()->get(name);
    const toml::source_region& source = (value != nullptr ? *value : table).source();
    throw InputError(fmt::format("{}:{}: {} has {} characters: expected {} hexadecimal digits", *source.path,
                                 source.begin.line, name, text.size(), 2 * key.size()));
  }
  boost::algorithm::unhex(text, key.begin());
  return key;
}

std::string format_key(std::span<const std::uint8_t> key) { return fmt::format("{:02x}", fmt::join(key, "")); }

}  // namespace

MasterDaemonConfig read_master_config(const std::filesystem::path& file) {
  return read_daemon_config<MasterDaemonConfig>(file, parse_toml_file(file));
}

MasterDaemonConfig read_master_config_for_client(const std::filesystem::path& file) {
  return read_client_config(file, parse_toml_file(file));
}

MasterDaemonConfig read_master_config_for_zone(const std::filesystem::path& file, ZoneId zone) {
  constexpr std::string_view kZoneHeader = "\n[[master.zones]]\nid = ";
  const std::string selected_header = fmt::format("{}{}", kZoneHeader, to_underlying(zone));
  const std::string text = (std::ostringstream() << std::ifstream(file).rdbuf()).str();
  if (text.find("[master.zones.") != std::string::npos) {
    return read_master_config_for_client(file);  // A subtable belongs to whichever zone precedes it.
  }
  // Skips the other zones' tables where they have the layout of write_config_file().
  std::string kept_text;
  for (std::string_view rest = text; !rest.empty();) {
    const std::string_view table = rest.substr(0, rest.find("\n[", 1));
    if (!table.starts_with(kZoneHeader) || table.starts_with(selected_header)) {
      kept_text += table;
    }
    rest.remove_prefix(table.size());
  }
  try {
    return read_client_config(file, parse_toml_text(kept_text, file));
  } catch (const InputError&) {
    return read_master_config_for_client(file);  // Reports the true line.
  }
}

SubstationDaemonConfig read_substation_config(const std::filesystem::path& file) {
  return read_daemon_config<SubstationDaemonConfig>(file, parse_toml_file(file));
}

const RuntimeConfig& get_runtime(const DaemonConfig& config) {
  return std::visit([](const auto& node) -> const RuntimeConfig& { return node.runtime; }, config);
}

std::string format_config(const DaemonConfig& config) {
  return std::visit([](const auto& node) { return format_toml_table(node); }, config);
}

DaemonConfig read_config_as_written(const std::filesystem::path& file) {
  const toml::table document = parse_toml_file(file);
  if (document.contains("master")) {
    return read_document<MasterDaemonConfig>(document);
  }
  return read_document<SubstationDaemonConfig>(document);
}

void write_config_file(const std::filesystem::path& file, const MasterDaemonConfig& config) {
  write_document(file, config, kPublicFileMode);
}

void write_config_file(const std::filesystem::path& file, const SubstationDaemonConfig& config) {
  write_document(file, config, kPublicFileMode);
}

KeyRing read_key_file(const std::filesystem::path& file) {
  const toml::table document = parse_toml_file(file);
  check_private_file(file);
  const auto contents = read_document<KeyFile>(document);
  TomlLocation(document)["peers"].collect_unique_ids(contents.peers);
  KeyRing keys;
  for (const KeyFilePeer& peer : contents.peers) {
    const toml::node& node = *document["peers"][keys.size()].node();
    keys.push_back({.peer = peer.id, .key = parse_key(peer.key, node, "key")});
    if (peer.alternate_key) {
      keys.back().alternate_key = parse_key(*peer.alternate_key, node, "alternate_key");
    }
  }
  return keys;
}

KeyRing read_peer_keys(const RuntimeConfig& runtime) {
  KeyRing keys = read_key_file(runtime.key_file);
  for (const PeerAddress& peer : runtime.peers) {
    if (std::none_of(keys.begin(), keys.end(), [&](const PeerKey& key) { return key.peer == peer.id; })) {
      throw InputError(fmt::format("{}: no key for the peer with id = {} (\"{}\")", runtime.key_file.string(),
                                   to_underlying(peer.id), peer.name));
    }
  }
  return keys;
}

std::string read_access_token(const AdminConfig& admin) {
  if (!admin.token_file) {
    return "";
  }
  std::ifstream stream(*admin.token_file);
  if (!stream) {
    throw InputError(fmt::format("{}: {}", admin.token_file->string(), std::strerror(errno)));
  }
  check_private_file(*admin.token_file);
  std::string token;
  std::getline(stream, token);
  boost::algorithm::trim(token);
  if (token.size() < kMinTokenSize || !boost::algorithm::all(token, boost::algorithm::is_from_range('!', '~'))) {
    throw InputError(
        fmt::format("{}:1: expected a token of at least {} ASCII characters, without spaces or a byte order mark",
                    admin.token_file->string(), kMinTokenSize));
  }
  return token;
}

void write_key_file(const std::filesystem::path& file, const KeyRing& keys) {
  KeyFile contents;
  for (const PeerKey& key : keys) {
    contents.peers.push_back({.id = key.peer, .key = format_key(key.key)});
    if (key.alternate_key) {
      contents.peers.back().alternate_key = format_key(*key.alternate_key);
    }
  }
  write_document(file, contents, kPrivateFileMode);
}

OperatorKey read_operator_key(const std::filesystem::path& file) {
  const toml::table document = parse_toml_file(file);
  check_private_file(file);
  const auto contents = read_document<OperatorKeyFile>(document);
  TomlLocation(document)["name"].check_condition(!contents.name.empty(), "expected the operator's name");
  return {contents.name, parse_key<decltype(OperatorKey::seed)>(contents.private_key, document, "private_key")};
}

void write_operator_key(const std::filesystem::path& file, const OperatorKey& key) {
  write_document(file, OperatorKeyFile{key.name, format_key(key.seed)}, kPrivateFileMode);
}

}  // namespace wabp
