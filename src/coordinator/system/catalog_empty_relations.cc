// The relations of pg_catalog for objects that users cannot create. Tools read them all the same.

#include "coordinator/system/relation.h"

namespace kintsugi::coordinator {
namespace {

constexpr RelationDefinition kRelations[] = {
    {2602, "pg_amop", "oid oid, amopfamily oid"},
    {2603, "pg_amproc", "oid oid, amprocfamily oid"},
    {2607, "pg_conversion", "oid oid, conname name, connamespace oid, conowner oid"},
    {826, "pg_default_acl",
     "oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype char, defaclacl _aclitem"},

    {3466, "pg_event_trigger",
     "oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid, evtenabled char, evttags "
     "_text"},
    {2328, "pg_foreign_data_wrapper",
     "oid oid, fdwname name, fdwowner oid, fdwhandler oid, fdwvalidator oid, fdwacl _aclitem, "
     "fdwoptions _text"},
    {1417, "pg_foreign_server",
     "oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, srvversion text, srvacl "
     "_aclitem, srvoptions _text"},
    {3118, "pg_foreign_table", "ftrelid oid, ftserver oid, ftoptions _text"},
    {2611, "pg_inherits", "inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool"},
    {3394, "pg_init_privs",
     "objoid oid, classoid oid, objsubid int4, privtype char, initprivs _aclitem"},
    {2995, "pg_largeobject_metadata", "oid oid, lomowner oid, lomacl _aclitem"},

    {2753, "pg_opfamily", "oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid"},
    {6243, "pg_parameter_acl", "oid oid, parname text, paracl _aclitem"},
    {3350, "pg_partitioned_table",
     "partrelid oid, partstrat char, partnatts int2, partdefid oid, partattrs int2vector, "
     "partclass oidvector"},
    {3256, "pg_policy",
     "oid oid, polname name, polrelid oid, polcmd char, polpermissive bool, polroles _oid, "
     "polqual pg_node_tree, polwithcheck pg_node_tree"},
    {6104, "pg_publication",
     "oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool, "
     "pubdelete bool, pubtruncate bool, pubviaroot bool"},
    {6237, "pg_publication_namespace", "oid oid, pnpubid oid, pnnspid oid"},
    {6106, "pg_publication_rel",
     "oid oid, prpubid oid, prrelid oid, prqual pg_node_tree, prattrs int2vector"},
    {3541, "pg_range", "rngtypid oid, rngsubtype oid, rngmultitypid oid, rngcollation oid"},
    {12099, "pg_seclabels", "objoid oid, classoid oid, objsubid int4, provider text, label text"},
    {3592, "pg_shseclabel", "objoid oid, classoid oid, provider text, label text"},
    {3381, "pg_statistic_ext",
     "oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, stxstattarget int4, "
     "stxkeys int2vector, stxkind _char, stxexprs pg_node_tree"},
    {3576, "pg_transform",
     "oid oid, trftype oid, trflang oid, trffromsql regproc, trftosql regproc"},
    {3602, "pg_ts_config", "oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid"},
    {3600, "pg_ts_dict",
     "oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid, dictinitoption "
     "text"},
    {3601, "pg_ts_parser",
     "oid oid, prsname name, prsnamespace oid, prsstart regproc, prstoken regproc, prsend regproc, "
     "prsheadline regproc, prslextype regproc"},
    {3764, "pg_ts_template",
     "oid oid, tmplname name, tmplnamespace oid, tmplinit regproc, tmpllexize regproc"},
};

}  // namespace

std::span<const RelationDefinition> GetEmptyCatalogRelations() { return kRelations; }

}  // namespace kintsugi::coordinator
