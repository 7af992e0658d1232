import json,glob,numpy as np
np.set_printoptions(linewidth=230,precision=2,suppress=True)
for n in 'own1 m16 m32 m8 own2 nocache own64a m31 own64b m63'.split():
    t=[s for s in json.load(open(f'/work/.cluster/1/node0/{n}.json')) if s.get('efforts') and s['stage'] in('forward','reverse')]
    c=np.array([[e['computing_s'] for e in s['efforts']] for s in t]); sh=np.array([[e['share'] for e in s['efforts']] for s in t]); rev=np.array([s['stage']=='reverse' for s in t])[1:]
    d=np.diff(c,axis=0)[rev]; work=(sh[1:][rev]*d.sum(1)[:,None]).sum(0); sp=work/np.maximum(d.sum(0),1e-9); sp/=np.median(sp)
    o=np.argsort(sp); e=t[-1]['efforts'][0]
    print(n,len(sp),'T %.1f busiest %.1f mean %.1f'%(e['computing_s']+e['waiting_s'],c[-1].max(),c[-1].mean()),'sum w4 %.0f'%(np.clip(sp,.33,1)**-4).sum(),'empty %.1f'%(sh==0).sum(1).mean(),' '.join('%s:%.2f'%(t[-1]['nodes'][i][4:-5],sp[i]) for i in o[:11]))
