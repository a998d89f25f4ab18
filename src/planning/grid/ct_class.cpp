#include "planning/grid/ct_class.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <regex>

#include "planning/grid/name_folding.hpp"

namespace wabp {
namespace {

/// Bounds the recursion of std::regex.
constexpr std::size_t kMaxDesignationBytes = 200;

enum class ClassToken : std::uint8_t { ignored, protection, measuring, ieee_relaying, ieee_metering };

struct TokenPattern {
  ClassToken token;
  std::regex pattern;
};

/// The first pattern that matches applies. The text is in lower case.
const std::array<TokenPattern, 8>& get_token_patterns() {
  static const std::string kNumber = "(\\d+([.,]\\d+)?|\\.\\d+)";
  static const std::array<TokenPattern, 8> kPatterns{{
      // Separators, labels, the names of standards, and a count of cores such as "2x".
      {ClassToken::ignored, std::regex("[ ,;:/+&()-]+|(class|classe|clase|klasse|cl|kl|cores?|and)(?![a-z])\\.?|"
                                       "(iec|en) ?6\\d{4}(-\\d+)?|(ieee|ansi)( ?c57\\.13)?|[1-6] ?x(?= ?[0-9a-z])")},
      // A ratio, and nameplate values such as "30 VA", "Vk >= 400 V", "FS5" and "ext. 120%".
      {ClassToken::ignored,
       std::regex("[1-9]\\d+ ?a? ?[/:] ?[15] ?a?(?![0-9a-z.,])|((vk|ek|uk|rct|ie|im|io|kssc|ktd|kx|kr|ts|tp|alf|fs|isf|"
                  "rf|ext\\.?)[ <>=]*" +
                  kNumber + " ?(va|kv|v|ma|a|ohms?|ms|%)?|" + kNumber + " ?(va|kv|v|ma|a|ohms?|ms|%))(?![a-z])")},
      // 5P20 and 10PR10, with or without the accuracy limit factor.
      {ClassToken::protection, std::regex("(5|10)[ -]?pr?(?![a-z])([ -]?[1-9]\\d?(?![0-9.]| ?(va|p)))?")},
      // X, PS and TPS are the predecessors of PX.
      {ClassToken::protection, std::regex("(tp[sxyz]|pxr?|pr|ps|p|x|protection|protective|relaying)(?![a-z])")},
      // C800, and its former spellings 10L800 and 2.5H400.
      {ClassToken::ieee_relaying, std::regex("((10|2\\.5) ?[clht]|[cktx])[ -]?[1-9]\\d{1,3}(?!\\d)")},
      // 0.3B1.8, and 0.15S B-0.1 to B-1.8.
      {ClassToken::ieee_metering, std::regex("(0?[.,](15s?|15n|3|6)|1[.,]2)([ @,-]*(to )?[be][ -]?" + kNumber + ")+")},
      {ClassToken::measuring,
       std::regex("(0?[.,](15|1|2|3|5|6)|1[.,]2|[135]([.,]0)?)(?!\\d) ?(s(?![a-eg-z])|m ?\\d+)?")},
      {ClassToken::measuring, std::regex("metering|measuring|measurement")},
  }};
  return kPatterns;
}

}  // namespace

CtPurpose classify_ct_class(std::string_view designation) {
  if (designation.size() > kMaxDesignationBytes) {
    return CtPurpose::invalid;
  }
  std::string text = fold_name(designation);
  if (std::ranges::count(std::array{"", "?", "unknown", "tbc", "tbd"}, text) > 0) {
    return CtPurpose::unknown;
  }
  for (const auto& [symbol, spelling] :
       {std::pair("\u03C9", "ohm"), {"\u2265", ">="}, {"\u2264", "<="}, {"\u00D7", "x"}, {"\u2013", "-"}}) {
    boost::replace_all(text, symbol, spelling);
  }
  std::vector<ClassToken> tokens;
  for (auto position = text.cbegin(); position != text.cend();) {
    std::smatch match;
    const auto* const entry = std::ranges::find_if(get_token_patterns(), [&](const TokenPattern& candidate) {
      return std::regex_search(position, text.cend(), match, candidate.pattern, std::regex_constants::match_continuous);
    });
    if (entry == get_token_patterns().end()) {
      return CtPurpose::invalid;
    }
    tokens.push_back(entry->token);
    position = match[0].second;
  }
  const auto has_token = [&](ClassToken token) { return std::ranges::count(tokens, token) > 0; };
  // IEEE C57.13 gives one winding both a metering and a relaying class. In IEC 61869-2 each core has its own.
  const bool is_measuring = has_token(ClassToken::measuring) ||
                            (has_token(ClassToken::ieee_metering) && !has_token(ClassToken::ieee_relaying));
  if (has_token(ClassToken::protection) || has_token(ClassToken::ieee_relaying)) {
    return is_measuring ? CtPurpose::ambiguous : CtPurpose::protection;
  }
  return is_measuring ? CtPurpose::measuring : CtPurpose::invalid;
}

std::optional<std::string> find_ct_class_error(std::string_view designation) {
  switch (classify_ct_class(designation)) {
    case CtPurpose::measuring:
      return "is a measuring class, whose saturation can trip a healthy zone; connect a protection core, such as 5P20, "
             "PX or C800";
    case CtPurpose::ambiguous:
      return "lists both a protection and a measuring class; give only the classes of the cores that wabp reads";
    case CtPurpose::invalid:
      return "is not an accuracy class of IEC 61869-2 or IEEE C57.13, such as 5P20, PX, TPY or C800";
    default:
      return std::nullopt;
  }
}

}  // namespace wabp
