"""line.py FILES: by second, the pace, the machines that are out and the thefts."""
import sys,lzma,numpy as np
M={}
for f in sys.argv[1:]:
    a=np.frombuffer(lzma.open(f).read(),np.int32).reshape(14,-1).cumsum(1,dtype=np.int32).T.astype(np.int64)
    if (a[:,0]==0).any(): M[int(a[a[:,0]==0][0,1])]=a
z=M[0]; R={i:a[a[:,0]==8] for i,a in M.items()}; n=min(map(len,R.values())); t=R[0][:n,1]/1e6
A=np.stack([R[i][:n] for i in sorted(R)]); dec=z[z[:,0]==7]; turn=z[z[:,0]==9][:,1]/1e6; W=float(__import__('os').environ.get('W',2))
ent=z[z[:,0]==10]; print('decisions',len(dec),'enters',len(ent),'turn',turn,'end',t[-1])
for s in np.arange(0,t[-1],W):
    k=(t>=s)&(t<s+W); a=A[:,k]
    if not k.any(): print(f'{s:5.0f} -'); continue
    th=a[:,:,6].mean(1)/1e6; on=(a[:,:,4]>0).mean(1); busy=a[:,:,3].sum(1)/1e6/W
    row=''.join((' abcdefghij' if o<.5 else '.123456789X')[min(10,int(x*20))].replace(' ','_') for x,o in zip(th,on))
    d=dec[(dec[:,1]/1e6>=s)&(dec[:,1]/1e6<s+W)]
    print(f'{s:5.0f} {1e3*W/max(1,a[0,:,5].sum()):5.2f} ms/step {row} busy {busy[on>.5].mean():.2f}/{busy.max():.2f}@{busy.argmax():<2} ent {((ent[:,1]/1e6>=s)&(ent[:,1]/1e6<s+W)).sum():2}',*[f'{x[3]/1e3:.1f}>{x[4]/1e3:.1f}' for x in d])
